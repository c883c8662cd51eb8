// One instance's delay budget: at the moment of every hold, held requests are at most a set share of
// those seen in this clock minute, and of those seen in the last 60 seconds.
//
// Plain C, so that the BPF program and the simulator compile the same rules. Nothing here locks, calls
// out or allocates. All-zero is a valid empty state, for an instance with no hold in the last minute.
#pragma once

#include <stdbool.h>
#include <stdint.h>

#define RIPPLE_INLINE static inline __attribute__((always_inline))

RIPPLE_INLINE uint32_t Least(uint32_t a, uint32_t b) { return a < b ? a : b; }

// For an index that is known to be in range. Linux 6.1's verifier forgets a bound that was checked on a copy
// or kept on the stack, so it is checked again here, where the optimizer can't drop it.
RIPPLE_INLINE uint64_t IndexBelow(uint64_t index, uint64_t count) {
  __asm__ volatile("" : "+r"(index));
  if ((count & (count - 1)) == 0) return index % count;  // a mask, which even a spill keeps
  return index < count ? index : 0;
}

enum {
  kBudgetMaxPpm = 20000,  // the promise: 2%
  kBudgetPpmScale = 1000000,
  kBudgetMinuteUs = 60000000,
  // Nothing is earned or held this close to the turn of a minute, so the budget also holds by any
  // clock that is within this much of the injector's.
  kBudgetGuardUs = 250000,

  // The last 60 seconds are counted in ticks. Requests are forgotten at least a tick early and holds
  // at least a tick late, so an observer may stamp either up to a tick differently and still agree.
  kBudgetTickUs = 250000,
  kBudgetSeenTicks = kBudgetMinuteUs / kBudgetTickUs - 1,
  kBudgetHeldTicks = kBudgetMinuteUs / kBudgetTickUs + 2,
  kBudgetRingSize = 256,
  // After this long, a hold counts against nothing.
  kBudgetMemoryUs = kBudgetHeldTicks * kBudgetTickUs,
};

// An instant by two clocks, in microseconds. A simulator may give both the same value.
struct BudgetTime {
  uint64_t steady;  // never jumps
  uint64_t wall;    // defines the clock minute; may jump
};

struct BudgetCounts {
  uint32_t seen;
  uint32_t held;
};

struct Budget {
  uint64_t tick;    // the newest tick in `ring`
  uint64_t minute;  // the clock minute that `in_minute` counts
  struct BudgetCounts in_minute;
  struct BudgetCounts in_window;  // sums over the ticks of `ring` that still count
  struct BudgetCounts ring[kBudgetRingSize];
};

RIPPLE_INLINE bool BudgetNearMinuteTurn(struct BudgetTime now) {
  return (now.wall + kBudgetGuardUs) % kBudgetMinuteUs < 2 * kBudgetGuardUs;
}

RIPPLE_INLINE struct BudgetCounts* BudgetSlot(struct Budget* budget, uint64_t tick) {
  return &budget->ring[tick % kBudgetRingSize];
}

// Forgets what has left the window or the minute. A `now` slightly in the past is harmless.
RIPPLE_INLINE void BudgetAdvance(struct Budget* budget, struct BudgetTime now) {
  const uint64_t tick = now.steady / kBudgetTickUs;
  for (int step = 0; step < kBudgetHeldTicks && budget->tick < tick; ++step) {
    const uint64_t next = ++budget->tick;
    struct BudgetCounts* oldest_seen = BudgetSlot(budget, next - kBudgetSeenTicks);
    budget->in_window.seen -= oldest_seen->seen;
    oldest_seen->seen = 0;
    struct BudgetCounts* oldest_held = BudgetSlot(budget, next - kBudgetHeldTicks);
    budget->in_window.held -= oldest_held->held;
    oldest_held->held = 0;
  }
  if (budget->tick < tick) budget->tick = tick;  // the ring is empty by now

  // If the wall clock jumps back into a minute, each stay in it keeps the budget, and so does their sum.
  const uint64_t minute = now.wall / kBudgetMinuteUs;
  if (minute != budget->minute) {
    budget->minute = minute;
    budget->in_minute.seen = 0;
    budget->in_minute.held = 0;
  }
}

RIPPLE_INLINE bool BudgetIsAdvanced(const struct Budget* budget, struct BudgetTime now) {
  return budget->tick >= now.steady / kBudgetTickUs && budget->minute == now.wall / kBudgetMinuteUs;
}

// Counts new requests, never retransmitted ones. The budget must have been advanced to `now`.
RIPPLE_INLINE void BudgetEarn(struct Budget* budget, struct BudgetTime now, uint32_t requests) {
  BudgetSlot(budget, budget->tick)->seen += requests;
  budget->in_window.seen += requests;
  if (!BudgetNearMinuteTurn(now)) budget->in_minute.seen += requests;
}

RIPPLE_INLINE bool BudgetCountsCover(struct BudgetCounts counts, uint64_t ppm, uint64_t more) {
  return (counts.held + more) * kBudgetPpmScale <= counts.seen * ppm;
}

// Whether `more` requests may be held. The budget must have been advanced to `now`.
RIPPLE_INLINE bool BudgetCovers(const struct Budget* budget, struct BudgetTime now, uint32_t ppm,
                                uint32_t more) {
  if (ppm > kBudgetMaxPpm) ppm = kBudgetMaxPpm;
  return !BudgetNearMinuteTurn(now) && BudgetCountsCover(budget->in_minute, ppm, more) &&
         BudgetCountsCover(budget->in_window, ppm, more);
}

RIPPLE_INLINE void BudgetCharge(struct Budget* budget, uint32_t held) {
  BudgetSlot(budget, budget->tick)->held += held;
  budget->in_window.held += held;
  budget->in_minute.held += held;
}
