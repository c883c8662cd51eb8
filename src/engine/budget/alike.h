// Packets don't show which exchanges are requests: some are heartbeats, and one request may cross two of its
// service's ports. So a hold is paid for only by exchanges like the held one. Plain C, like budget.h.
// All-zero is a valid start. The caller locks it, with its account.
//
// Ports. The same requests may cross any set of an instance's ports, so the holds on each set must be within
// the budget of its busiest port alone.
//
// Own calls. A proxy may call its application's port many times for one request. So the calls that may be the
// instance's own have a place apart from their port's other requests, and pay for no more holds than the
// requests that are known to come from outside. Calls from the service's other hosts are placed apart too.
// One request to a sibling may make any number of them, so they show no request at all. Neither they
// nor the own calls that they may cause are held, since all else that a follower gets may be health checks.
//
// Sizes. Each size of request has a budget of its own, so short heartbeats pay for no hold on longer
// requests. Own calls add to it only if the instance gets nothing else.
#pragma once

#include "engine/budget/trial.h"

// Unrolled, these loops would overflow a BPF program's stack.
#define RIPPLE_KEEP_LOOP _Pragma("GCC unroll 1")

enum {
  kMaxPortsInUse = 8,  // a further port earns nothing, and is never held, until one of these falls idle

  // A request may be held at each port that it crosses, so those ports share this much,
  kSharedHoldUs = 4 * kShortestHoldUs,
  kPairedHoldUs = 1750,  // and none gets more than this.
  // Holds on own calls are over a second apart, so that those of one request meet only one.
  kOwnCallRestTicks = 1000000 / kBudgetTickUs + 1,

  // Added to a port's number. The second are own calls too.
  kOwnCalls = 1 << 16,
  kSiblingsCalls = 2 << 16,

  // Requests of under 16, 32, 64 or 128 bytes, longer ones, and pushes.
  kSmallestClassBytes = 16,
  kRequestClasses = 5,
  kPushClass = kRequestClasses,

  // One hold in this many is left unspent, for an observer whose 60 s don't end at a hold.
  kHoldsForEachSpare = 16,
};

struct Likeness {
  uint32_t port;  // as AlikeTakePort gives it
  uint32_t size_class;
};

struct Alike {
  uint32_t port_numbers[kMaxPortsInUse];
  uint64_t used_until[kMaxPortsInUse];  // in ticks
  struct Budget ports[kMaxPortsInUse];
  struct Budget sizes[kRequestClasses + 1];
};

RIPPLE_INLINE uint32_t SizeClassOf(uint32_t bytes) {
  uint32_t size_class = 0;
  for (int i = 0; i + 1 < kRequestClasses; ++i) size_class += bytes >= (uint32_t)kSmallestClassBytes << i;
  return size_class;
}

RIPPLE_INLINE bool PortIsInUse(const struct Alike* alike, uint32_t place, struct BudgetTime now) {
  return alike->used_until[place] > now.steady / kBudgetTickUs;
}

RIPPLE_INLINE void UsePort(struct Alike* alike, uint64_t place, struct BudgetTime now) {
  alike->used_until[place] = now.steady / kBudgetTickUs + kBudgetHeldTicks;
}

// The number under which a local call counts whose program is unknown. Where other ports or
// own calls are in use, it is taken for the instance's own.
RIPPLE_INLINE uint32_t AlikeNumberOfUnknownCall(const struct Alike* alike, uint16_t port,
                                                struct BudgetTime now) {
  for (uint32_t i = 0; i < kMaxPortsInUse; ++i) {
    if (alike->port_numbers[i] != port && PortIsInUse(alike, i, now)) return port + kOwnCalls;
  }
  return port;
}

// Returns the port's place, or kMaxPortsInUse if it has none.
RIPPLE_INLINE uint32_t AlikeFindPort(const struct Alike* alike, uint32_t number) {
  for (uint32_t i = 0; i < kMaxPortsInUse; ++i) {
    if (alike->port_numbers[i] == number) return i;
  }
  return kMaxPortsInUse;
}

// The same, but gives it a free place if there is one.
RIPPLE_INLINE uint32_t AlikeTakePort(struct Alike* alike, uint32_t number, struct BudgetTime now) {
  const uint32_t known = AlikeFindPort(alike, number);
  if (known < kMaxPortsInUse) return known;
  for (uint32_t i = 0; i < kMaxPortsInUse; ++i) {
    if (PortIsInUse(alike, i, now)) continue;
    alike->port_numbers[i] = number;
    UsePort(alike, i, now);
    return i;
  }
  return kMaxPortsInUse;
}

RIPPLE_INLINE bool IsCounted(struct Likeness like) {
  return like.port < kMaxPortsInUse && like.size_class <= kPushClass;
}

// For a likeness that is counted.
RIPPLE_INLINE uint64_t PortOf(struct Likeness like) { return IndexBelow(like.port, kMaxPortsInUse); }
RIPPLE_INLINE uint64_t SizeOf(struct Likeness like) { return IndexBelow(like.size_class, kPushClass + 1); }

// Each port's budget and each size's, by one index. All must be advanced together, whenever time has passed,
// before the functions below.
enum { kAlikeBudgets = kMaxPortsInUse + kPushClass + 1 };

RIPPLE_INLINE void AlikeAdvance(struct Alike* alike, uint32_t index, struct BudgetTime now) {
  if (index < kMaxPortsInUse) {
    BudgetAdvance(&alike->ports[index], now);
  } else if (index < kAlikeBudgets) {
    BudgetAdvance(&alike->sizes[index - kMaxPortsInUse], now);
  }
}

RIPPLE_INLINE bool AlikeIsAdvanced(const struct Alike* alike, struct BudgetTime now) {
  return BudgetIsAdvanced(&alike->sizes[kPushClass], now);
}

// Who calls a port, as a bit.
enum { kByOthers = 1, kByItself = 2, kBySiblings = 4 };

RIPPLE_INLINE uint32_t CallerAt(const struct Alike* alike, uint64_t place) {
  return 1U << (alike->port_numbers[place] / kOwnCalls % 4);
}

RIPPLE_INLINE uint32_t CallersOfPortsInUse(const struct Alike* alike, struct BudgetTime now) {
  uint32_t callers = 0;
  RIPPLE_KEEP_LOOP
  for (uint32_t i = 0; i < kMaxPortsInUse; ++i) {
    if (PortIsInUse(alike, i, now)) callers |= CallerAt(alike, i);
  }
  return callers;
}

RIPPLE_INLINE void AlikeEarn(struct Alike* alike, struct Likeness like, struct BudgetTime now,
                             uint32_t count) {
  if (!IsCounted(like)) return;
  UsePort(alike, PortOf(like), now);
  if (like.size_class != kPushClass) BudgetEarn(&alike->ports[PortOf(like)], now, count);
  if (CallerAt(alike, PortOf(like)) == kByOthers || CallersOfPortsInUse(alike, now) == kByItself)
    BudgetEarn(&alike->sizes[SizeOf(like)], now, count);
}

RIPPLE_INLINE const struct BudgetCounts* CountsOf(const struct Budget* budget, bool in_minute) {
  return in_minute ? &budget->in_minute : &budget->in_window;
}

// The instance has at least as many requests as come from outside to any one port, and as its quietest port.
RIPPLE_INLINE uint32_t FewestRequests(const struct Alike* alike, bool in_minute, struct BudgetTime now) {
  uint32_t outside = 0;
  uint32_t quietest = UINT32_MAX;
  RIPPLE_KEEP_LOOP
  for (uint32_t i = 0; i < kMaxPortsInUse; ++i) {
    if (!PortIsInUse(alike, i, now)) continue;
    const uint32_t seen = CountsOf(&alike->ports[i], in_minute)->seen;
    quietest = Least(quietest, seen);
    if (alike->port_numbers[i] < kOwnCalls && seen > outside) outside = seen;
  }
  return quietest > outside ? quietest : outside;
}

// How many holds the instance may have made in all, if the ports with at most `level` requests are to stay
// within the budget of that many. No port counts as having more than `requests`.
RIPPLE_INLINE uint32_t MostHoldsAtLevel(const struct Alike* alike, bool in_minute, uint32_t level,
                                        uint32_t requests, uint32_t ppm) {
  const uint32_t budget = (uint64_t)Least(level, requests) * Least(ppm, kBudgetMaxPpm) / kBudgetPpmScale;
  uint32_t most = budget - budget / (kHoldsForEachSpare + 1);
  RIPPLE_KEEP_LOOP
  for (uint32_t i = 0; i < kMaxPortsInUse; ++i) {  // NOLINT(modernize-loop-convert): plain C
    const struct BudgetCounts* port = CountsOf(&alike->ports[i], in_minute);
    if (Least(port->seen, requests) > level) most += port->held;
  }
  return most;
}

// How many holds the instance may have made in all, in this minute or this window, once it has made one on
// this port. It may be asked just before the lock is taken, since holds made meanwhile can only raise it.
RIPPLE_INLINE uint32_t AlikeMostHolds(const struct Alike* alike, struct Likeness like, bool in_minute,
                                      struct BudgetTime now, uint32_t ppm) {
  if (!IsCounted(like)) return 0;
  const uint32_t caller = CallerAt(alike, PortOf(like));
  if (caller != kByOthers && ((caller | CallersOfPortsInUse(alike, now)) & kBySiblings) != 0) return 0;
  const uint32_t requests = FewestRequests(alike, in_minute, now);
  const uint32_t seen = CountsOf(&alike->ports[PortOf(like)], in_minute)->seen;
  uint32_t most = UINT32_MAX;
  RIPPLE_KEEP_LOOP
  for (uint32_t i = 0; i < kMaxPortsInUse; ++i) {
    const uint32_t level = CountsOf(&alike->ports[i], in_minute)->seen;
    if (level >= seen || i == like.port)
      most = Least(most, MostHoldsAtLevel(alike, in_minute, level, requests, ppm));
  }
  return most;
}

struct MostHolds {
  uint32_t in_minute;
  uint32_t in_window;
};

// Whether `more` such exchanges may be held, if the account covers them too. `all` is its budget of requests.
RIPPLE_INLINE bool AlikeCovers(const struct Alike* alike, struct Likeness like, const struct Budget* all,
                               struct MostHolds most, struct BudgetTime now, uint32_t ppm, uint32_t more) {
  return IsCounted(like) && all->in_minute.held + more <= most.in_minute &&
         all->in_window.held + more <= most.in_window &&
         BudgetCovers(&alike->sizes[SizeOf(like)], now, ppm, more);
}

RIPPLE_INLINE void AlikeCharge(struct Alike* alike, struct Likeness like, uint32_t held) {
  if (!IsCounted(like)) return;
  BudgetCharge(&alike->ports[PortOf(like)], held);
  BudgetCharge(&alike->sizes[SizeOf(like)], held);
}

RIPPLE_INLINE bool OwnCallsRest(const struct Alike* alike, uint64_t place) {
  const struct Budget* port = &alike->ports[place];
  uint32_t held = 0;
  for (uint32_t ago = 0; ago < kOwnCallRestTicks; ++ago) {
    held += port->ring[(port->tick - ago) % kBudgetRingSize].held;
  }
  return alike->port_numbers[place] >= kOwnCalls && held > 0;
}

// The longest hold on this port that leaves room for those that the same request may meet on others.
RIPPLE_INLINE uint32_t AlikeLongestHold(const struct Alike* alike, struct Likeness like,
                                        struct BudgetTime now, uint32_t room_us) {
  if (!IsCounted(like)) return 0;
  uint32_t others = 0;
  uint32_t others_held = 0;
  uint32_t others_due = 0;  // they have been held, or could be
  for (uint32_t i = 0; i < kMaxPortsInUse; ++i) {
    if (i == like.port || !PortIsInUse(alike, i, now)) continue;
    const struct BudgetCounts counts = alike->ports[i].in_window;
    others += 1;
    others_held += counts.held > 0;
    others_due += counts.held > 0 || counts.seen >= kCreditPerHold;
  }
  if (others == 0) return kLongestHoldUs;
  if (OwnCallsRest(alike, PortOf(like))) return 0;
  room_us = Least(room_us, kSharedHoldUs);
  if (others_held > 1 && (others_held + 1) * kShortestHoldUs > room_us) return 0;
  const uint32_t share_us = Least(room_us / (others_due > 1 ? others_due + 1 : 2), kPairedHoldUs);
  return share_us > kShortestHoldUs ? share_us : (uint32_t)kShortestHoldUs;
}
