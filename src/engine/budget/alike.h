// Packets don't show which exchanges are requests: some are heartbeats, and one request may cross two of its
// service's ports. So a hold is paid for only by exchanges like the held one. Plain C, like budget.h.
// All-zero is a valid start. The caller locks it, with its account.
//
// Ports. All of an instance's holds, on any port, must be within the budget of the held exchange's port
// alone. The instance has at least as many requests as that port, unless one request reaches the port twice.
//
// Sizes. Each size of request has a budget of its own, so short heartbeats pay for no hold on longer
// requests.
#pragma once

#include "engine/budget/trial.h"

enum {
  kMaxPortsInUse = 8,  // a further port earns nothing, and is never held, until one of these falls idle
  kMaxHeldPorts = 2,   // a request that crosses these is held at each, for half as long
  kPairedHoldUs = 1750,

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
  uint16_t port_numbers[kMaxPortsInUse];
  struct Budget ports[kMaxPortsInUse];
  struct Budget sizes[kRequestClasses + 1];
};

RIPPLE_INLINE uint32_t SizeClassOf(uint32_t bytes) {
  uint32_t size_class = 0;
  for (int i = 0; i + 1 < kRequestClasses; ++i) size_class += bytes >= (uint32_t)kSmallestClassBytes << i;
  return size_class;
}

RIPPLE_INLINE bool PortIsInUse(const struct Budget* port, struct BudgetTime now) {
  return port->tick != 0 && port->tick + kBudgetHeldTicks > now.steady / kBudgetTickUs;
}

// Returns the port's place, or kMaxPortsInUse if it has none.
RIPPLE_INLINE uint32_t AlikeFindPort(const struct Alike* alike, uint16_t number) {
  for (uint32_t i = 0; i < kMaxPortsInUse; ++i) {
    if (alike->port_numbers[i] == number) return i;
  }
  return kMaxPortsInUse;
}

// The same, but gives it a free place if there is one.
RIPPLE_INLINE uint32_t AlikeTakePort(struct Alike* alike, uint16_t number, struct BudgetTime now) {
  const uint32_t known = AlikeFindPort(alike, number);
  if (known < kMaxPortsInUse) return known;
  for (uint32_t i = 0; i < kMaxPortsInUse; ++i) {
    if (PortIsInUse(&alike->ports[i], now)) continue;
    alike->port_numbers[i] = number;
    return i;
  }
  return kMaxPortsInUse;
}

RIPPLE_INLINE bool IsCounted(struct Likeness like) {
  return like.port < kMaxPortsInUse && like.size_class <= kPushClass;
}

RIPPLE_INLINE bool AlikeIsAdvanced(const struct Alike* alike, struct Likeness like, struct BudgetTime now) {
  return IsCounted(like) && BudgetIsAdvanced(&alike->ports[like.port], now) &&
         BudgetIsAdvanced(&alike->sizes[like.size_class], now);
}

// Must come before the functions below, whenever time has passed.
RIPPLE_INLINE void AlikeAdvance(struct Alike* alike, struct Likeness like, struct BudgetTime now) {
  if (!IsCounted(like)) return;
  BudgetAdvance(&alike->ports[like.port], now);
  BudgetAdvance(&alike->sizes[like.size_class], now);
}

RIPPLE_INLINE void AlikeEarn(struct Alike* alike, struct Likeness like, struct BudgetTime now,
                             uint32_t count) {
  if (!IsCounted(like)) return;
  if (like.size_class != kPushClass) BudgetEarn(&alike->ports[like.port], now, count);
  BudgetEarn(&alike->sizes[like.size_class], now, count);
}

RIPPLE_INLINE bool AlikeCountsCover(const struct BudgetCounts* port, const struct BudgetCounts* size,
                                    const struct BudgetCounts* all, uint32_t ppm, uint32_t more) {
  const struct BudgetCounts on_port = {port->seen, all->held + all->held / kHoldsForEachSpare};
  return BudgetCountsCover(on_port, ppm, more) && BudgetCountsCover(*size, ppm, more);
}

// Whether `more` such exchanges may be held, if the account covers them too. `all` is its budget of requests.
RIPPLE_INLINE bool AlikeCovers(const struct Alike* alike, struct Likeness like, const struct Budget* all,
                               uint32_t ppm, uint32_t more) {
  if (!IsCounted(like)) return false;
  const struct Budget* port = &alike->ports[like.port];
  const struct Budget* size = &alike->sizes[like.size_class];
  ppm = Least(ppm, kBudgetMaxPpm);
  return AlikeCountsCover(&port->in_minute, &size->in_minute, &all->in_minute, ppm, more) &&
         AlikeCountsCover(&port->in_window, &size->in_window, &all->in_window, ppm, more);
}

RIPPLE_INLINE void AlikeCharge(struct Alike* alike, struct Likeness like, uint32_t held) {
  if (!IsCounted(like)) return;
  BudgetCharge(&alike->ports[like.port], held);
  BudgetCharge(&alike->sizes[like.size_class], held);
}

// The longest hold on this port that leaves room for those that the same request may meet on others.
RIPPLE_INLINE uint32_t AlikeLongestHold(const struct Alike* alike, struct Likeness like,
                                        struct BudgetTime now, uint32_t room_us) {
  uint32_t others = 0;
  uint32_t others_held = 0;
  for (uint32_t i = 0; i < kMaxPortsInUse; ++i) {
    const uint32_t in_use = i != like.port && PortIsInUse(&alike->ports[i], now);
    others += in_use;
    others_held += in_use * Least(alike->ports[i].in_window.held, 1);
  }
  if (others == 0) return kLongestHoldUs;
  if (others_held >= kMaxHeldPorts) return 0;
  const uint32_t share_us = Least(room_us / kMaxHeldPorts, kPairedHoldUs);
  return share_us > kShortestHoldUs ? share_us : (uint32_t)kShortestHoldUs;
}
