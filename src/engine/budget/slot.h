// What a pulse may hold. One coin decides for all of an instance's requests in a slot of time, but the hard
// counts bind each hold, as they do a single trial's. Plain C, like budget.h. engine/pulse/pulser.h decides
// whether a slot is marked.
//
// A burst has more requests than the host has lanes. So a request may ride in a lane that another has just
// taken, and leave with it.
#pragma once

#include "engine/budget/trial.h"

enum {
  kLaneSeats = 8,
  // A request takes a lane of its own, unless riding would come within this much of its hold.
  kWorthALaneUs = 100,
  kMostShortfallUs = 750,
  kNoFit = 1 << 20,
};

// A request in a marked slot, whose connection is rested.
struct SlotHold {
  uint32_t ppm;
  uint32_t hold_us;  // as the coin has it
  uint32_t door;     // as in Lane; never 0
  uint32_t lane;     // from FindLane()
  struct Load cost;
};

struct Ride {
  uint16_t hold_us;  // 0 if the request is not held
  uint8_t lane;
  uint8_t seat;  // 0 for the request that takes the lane
};

// For how long the lane would hold a request from this door, or 0 if it can't.
RIPPLE_INLINE uint32_t LaneOffer(const struct Lane* lane, uint32_t length_us, uint32_t door, uint64_t now) {
  if (!LaneIsBusy(lane, now)) return length_us;
  const uint64_t gone_us = now > lane->claimed_at ? now - lane->claimed_at : 1;
  return lane->door == door && lane->riders < kLaneSeats && gone_us < length_us ? length_us - gone_us : 0;
}

// Lower is better. A longer hold tells more than a shorter one. A host that can't bear the longest shortens
// all alike.
RIPPLE_INLINE uint32_t Misfit(const struct Injector* injector, const struct SlotHold* hold,
                              uint32_t offer_us) {
  const uint32_t longest_us = LongestHoldOn(injector);
  const uint32_t wanted_us = hold->hold_us + longest_us - kLongestHoldUs;
  if (offer_us == 0 || offer_us > longest_us || offer_us + kMostShortfallUs < wanted_us) return kNoFit;
  return offer_us > wanted_us ? (offer_us - wanted_us) / 2 : wanted_us - offer_us;
}

// The best lane has the lowest. Its remainder by kLaneCount is the lane.
RIPPLE_INLINE uint32_t RankOfLane(const struct Injector* injector, const struct SlotHold* hold, uint32_t lane,
                                  uint64_t now) {
  const uint32_t length_us = HoldOfLane(lane);
  const uint32_t offer_us =
      LaneOffer(&injector->lanes[IndexBelow(lane, kLaneCount)], length_us, hold->door, now);
  return (Misfit(injector, hold, offer_us) + (offer_us == length_us ? kWorthALaneUs : 0)) * kLaneCount + lane;
}

// Linux 6.1's verifier can't follow this, so the BPF program has a loop of its own.
RIPPLE_INLINE uint32_t FindLane(const struct Injector* injector, const struct SlotHold* hold, uint64_t now) {
  uint32_t best = UINT32_MAX;
  for (uint32_t lane = 0; lane < kLaneCount; ++lane)
    best = Least(best, RankOfLane(injector, hold, lane, now));
  return best % kLaneCount;
}

// Fails if the lane doesn't fit, or another CPU has taken the place.
RIPPLE_INLINE struct Ride TakeRide(struct Injector* injector, const struct SlotHold* hold, uint64_t now) {
  const struct Ride none = {0, 0, 0};
  struct Ride ride = {0, (uint8_t)hold->lane, 0};
  struct Lane* lane = &injector->lanes[IndexBelow(ride.lane, kLaneCount)];
  ride.hold_us = LaneOffer(lane, HoldOfLane(ride.lane), hold->door, now);
  if (Misfit(injector, hold, ride.hold_us) == kNoFit) return none;
  if (ride.hold_us < HoldOfLane(ride.lane)) {
    ride.seat = __sync_fetch_and_add(&lane->riders, 1);
    return ride.seat < kLaneSeats ? ride : none;
  }
  if (!LaneReserve(lane, ride.hold_us, now)) return none;
  LaneClaim(lane, now);
  return ride;
}

// Charges for the request if it gets a ride. It gets none if the slot has brought more than was saved or than
// the line takes, or its client has had too many. That only weakens the pulse: the slot stays a marked trial.
RIPPLE_INLINE struct Ride SlotHoldRun(struct Injector* injector, struct Account* account, int32_t* credit,
                                      struct BudgetTime now, const struct SlotHold* hold) {
  struct Ride ride = {0, 0, 0};
  if (!InjectorMayHold(injector, now.steady) || !CreditCovers(*credit, hold->cost.requests) ||
      !AccountCovers(account, now, hold->ppm, hold->cost))
    return ride;
  ride = TakeRide(injector, hold, now.steady);
  if (ride.hold_us != 0) AccountCharge(account, credit, hold->cost);
  return ride;
}
