// A swap is a mark on a request whose hold falls either on that request or on its answer, by a fair coin. It
// is charged once, as TrialRun() marks it, wherever the hold falls. Plain C, like budget.h.
#pragma once

#include "engine/budget/trial.h"

// A later answer is not held, since its charge would then lie too far from its hold.
enum { kLongestOwedUs = kBudgetGuardUs };

// From the Moment's random bits.
RIPPLE_INLINE bool SwapFallsOnAnswer(uint64_t random) { return random >> 63 != 0; }

// Gives back the lane that TrialRun() took for the request.
RIPPLE_INLINE void PutOffHold(struct Injector* injector, uint32_t hold_us, uint64_t now) {
  injector->lanes[IndexBelow(LaneOfHold(hold_us), kLaneCount)].free_at = now;
}

// For the answer, `owed_for_us` after its request. Returns whether it is held, in the lane of that very
// length.
RIPPLE_INLINE bool TakeOwedLane(struct Injector* injector, uint32_t hold_us, uint64_t owed_for_us,
                                uint64_t now) {
  struct Lane* lane = &injector->lanes[IndexBelow(LaneOfHold(hold_us), kLaneCount)];
  if (owed_for_us >= kLongestOwedUs || now >= injector->lease_until || hold_us > LongestHoldOn(injector) ||
      !LaneReserve(lane, hold_us, now)) {
    return false;
  }
  LaneClaim(lane, now);
  return true;
}
