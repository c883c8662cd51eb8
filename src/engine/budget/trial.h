// The injector's decision, for one eligible moment: no trial, a sham or a mark. Plain C, like budget.h.
//
// For each new request, and again for a first reply whose start was not held:
//
//   BudgetAdvance(&budget, now);
//   BudgetEarn(&budget, now, 1);  // new requests only
//   struct TrialResult result = TrialDecide(&injector, &budget, now, rule, random_bits);
#pragma once

#include "engine/budget/budget.h"

enum {
  kTrialChanceScale = 65536,
  kTrialMaxOdds = kTrialChanceScale / 2,

  kHoldMaxUs = 4000,    // the longest hold that is ever asked of the kernel
  kHoldLimitUs = 5000,  // the promise; a longer hold is an overrun
  // Replies are held for less, so that they are acknowledged before TCP probes for a lost tail.
  kReplyHoldMaxUs = 2750,

  // Each hold takes a lane. More releases at once than this would queue behind each other, and be late.
  kLaneCount = 32,
  kLaneReuseUs = 12000,
  // A lane whose packets are still unaccounted for after this long has lost them.
  kLaneAbandonUs = 1000000,

  // Of the connections from other hosts that are not held, one in this many has its handshake timed.
  kTimedHandshakes = 4,
};

struct Lane {
  uint64_t claimed_at;
  uint64_t free_at;
  // Packets that have entered and not left. Kept by the caller; a simulator may leave it at 0.
  int64_t in_flight;
};

// What all instances on a host share. Times are BudgetTime::steady. All-zero holds nothing: set a lease.
struct Injector {
  uint64_t lease_until;  // no trial at or after this
  uint64_t not_before;   // no trial before this, because earlier holds are unknown
  uint64_t next_lane;
  struct Lane lanes[kLaneCount];
};

struct TrialRule {
  uint32_t share;  // chance that an eligible moment is considered, in 1/65536
  uint32_t odds;   // chance that a trial marks, in 1/65536
  uint32_t budget_ppm;
};

enum TrialOutcome {
  kTrialNotChosen,
  kTrialNoLease,
  kTrialNoBudget,
  kTrialNoLane,
  kTrialSham,
  kTrialMarked,
  kTrialOutcomeCount,
};

struct TrialResult {
  enum TrialOutcome outcome;
  uint16_t odds;  // what the coin was flipped with; 0 if there was no trial
  uint16_t lane;  // for a mark
};

RIPPLE_INLINE bool LaneIsBusy(const struct Lane* lane, uint64_t now) {
  return now < lane->free_at || (lane->in_flight > 0 && now < lane->claimed_at + kLaneAbandonUs);
}

RIPPLE_INLINE struct TrialResult TrialRefused(enum TrialOutcome why) {
  const struct TrialResult result = {why, 0, 0};
  return result;
}

// `random` is 32 fresh, secret bits: the low half is drawn against the share, and the high half is the
// coin. The coin is read only once nothing can stop a hold, so whether there is a trial never depends on
// it. A mark is charged to the budget and takes a lane. The budget must have been advanced to `now`.
RIPPLE_INLINE struct TrialResult TrialDecide(struct Injector* injector, struct Budget* budget,
                                             struct BudgetTime now, struct TrialRule rule, uint32_t random) {
  if (rule.odds == 0 || random % kTrialChanceScale >= rule.share) return TrialRefused(kTrialNotChosen);
  if (now.steady >= injector->lease_until) return TrialRefused(kTrialNoLease);
  if (now.steady < injector->not_before || !BudgetAllows(budget, now, rule.budget_ppm)) {
    return TrialRefused(kTrialNoBudget);
  }
  // Lanes are taken in turn, so the next one is the one that has rested longest.
  const uint16_t index = injector->next_lane % kLaneCount;
  struct Lane* lane = &injector->lanes[index];
  if (LaneIsBusy(lane, now.steady)) return TrialRefused(kTrialNoLane);

  const uint16_t odds = rule.odds < kTrialMaxOdds ? rule.odds : (uint32_t)kTrialMaxOdds;
  struct TrialResult result = {kTrialSham, odds, index};
  if (random / kTrialChanceScale >= odds) return result;

  BudgetSpend(budget);
  lane->claimed_at = now.steady;
  lane->free_at = now.steady + kLaneReuseUs;
  lane->in_flight = 0;
  injector->next_lane += 1;
  result.outcome = kTrialMarked;
  return result;
}
