// The injector's decision, for one eligible moment: no trial, a sham or a mark. Plain C, like budget.h.
//
//   AccountAdvance(&account, now, load.size_class);
//   AccountEarn(&account, &credit, now, load);  // for a new request
//   struct TrialResult result = TrialRun(&injector, &account, &credit, now, &moment);
//
// An exchange has one holder: the instance that serves it, or else its caller, as calls.h describes.
// A message is a moment only if its connection is rested, and a reply only if its request was not held.
// Whatever comes behind a mark on its connection must get past AccountPays, or else end the hold at once. So
// nothing ever waits that the budget has not covered.
#pragma once

#include "engine/budget/account.h"
#include "engine/budget/connection.h"

enum {
  kTrialChanceScale = 65536,
  kTrialMaxOdds = kTrialChanceScale / 2,
  kTrialSpanUs = 5000000,

  // A hold is one of these lengths. Each trial draws from the longest few that are allowed.
  kShortestHoldUs = 1000,
  kLongestHoldUs = 2750,  // any longer, and TCP would probe for a lost tail
  // Where requests overlap on a connection, a shorter hold keeps fewer of them waiting.
  kOverlappedHoldUs = 1500,
  kHoldStepUs = 250,
  kHoldChoices = 3,

  // An instance with fewer requests than this in a minute must make each hold soon after it has earned it, or
  // lose it as the minute ends. So its messages may have this many times the usual chance.
  kQuietRequests = 600,
  kQuietChanceInBudgets = 3,

  kHoldLengths = (kLongestHoldUs - kShortestHoldUs) / kHoldStepUs + 1,
  // Each length has a lane. A lane times one hold at a time, and rests for as long as it held.
  kLaneCount = kHoldLengths,
  // A lane whose packets are still unaccounted for after this long has lost them.
  kLaneAbandonUs = 1000000,
};

struct Lane {
  uint64_t claimed_at;
  uint64_t free_at;
  // Packets that have entered and not left. Kept by the caller; a simulator may leave it at 0.
  int64_t in_flight;
};

// What all instances on a host share. Times are BudgetTime::steady. All-zero holds nothing: set a lease
// and the two lengths.
struct Injector {
  uint64_t lease_until;  // no trial at or after this
  uint64_t not_before;   // no trial before this, because earlier holds are unknown
  struct Lane lanes[kLaneCount];
  uint32_t longest_hold_us;  // that this host's TCP can bear; at most kLongestHoldUs
  uint32_t room_us;          // what is left of kHoldLimitUs after the host's timers have run late
};

struct TrialRule {
  uint32_t share;       // chance that an eligible moment is considered, in 1/65536
  uint32_t odds;        // chance that a trial marks, in 1/65536
  uint32_t budget_ppm;  // see RuleBudgetPpm
  uint32_t longest_hold_us;
  uint32_t quiet_odds;  // in place of `odds`, if higher, while the instance has under kQuietRequests
  uint32_t yields;      // a host with late timers drops its trials first
  uint32_t until_us;    // from the start of each span; 0 for all of it
  uint32_t swaps;       // see swap.h. Its `share` is recorded even where nothing can be marked
  uint32_t first_turn;  // as in plan.proto
};

// A rule's limit, from the two that a plan gives.
RIPPLE_INLINE uint32_t RuleBudgetPpm(uint32_t instance_ppm, uint32_t rule_ppm) {
  return rule_ppm != 0 && rule_ppm < instance_ppm ? rule_ppm : instance_ppm;
}

// The odds at which a rule with this share gives each message this chance of a mark.
RIPPLE_INLINE uint32_t OddsForChance(uint32_t share, uint32_t chance_ppm) {
  const uint64_t odds = (uint64_t)chance_ppm * kTrialChanceScale * kTrialChanceScale / kBudgetPpmScale /
                        (share == 0 ? 1 : Least(share, kTrialChanceScale));
  return odds < kTrialMaxOdds ? (uint32_t)odds : (uint32_t)kTrialMaxOdds;
}

// A plan's rule, as an injector follows it. Heartbeats can swell every count, so on top of those a rule gives
// no message a higher chance of a mark than the budget's share.
RIPPLE_INLINE struct TrialRule RuleWithinLimits(struct TrialRule rule, uint32_t instance_ppm) {
  instance_ppm = Least(instance_ppm, kBudgetMaxPpm);
  rule.budget_ppm = RuleBudgetPpm(instance_ppm, rule.budget_ppm);
  rule.quiet_odds = Least(rule.odds, OddsForChance(rule.share, kQuietChanceInBudgets * instance_ppm));
  rule.odds = Least(rule.odds, OddsForChance(rule.share, instance_ppm));
  if (rule.odds == 0 && rule.swaps == 0) rule.share = 0;
  return rule;
}

enum TrialKind {
  kTrialOnRequest,
  kTrialOnReply,
};

struct Moment {
  enum TrialKind kind;
  struct TrialRule rule;
  struct Load cost;  // of a mark
  // Fresh, secret bits. The lowest 16 are drawn against the share, the next 16 are the coin, and the rest
  // choose the length.
  uint64_t random;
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
  uint16_t odds;     // what the coin was flipped with; 0 if there was no trial
  uint16_t hold_us;  // for shams too
};

RIPPLE_INLINE uint32_t HoldOfLane(uint32_t lane) { return kShortestHoldUs + lane * kHoldStepUs; }
RIPPLE_INLINE uint32_t LaneOfHold(uint32_t hold_us) {
  return (hold_us - kShortestHoldUs) / kHoldStepUs % kHoldLengths;
}

RIPPLE_INLINE bool IsOverrun(int64_t held_us) { return held_us > kHoldLimitUs; }

RIPPLE_INLINE bool LaneIsBusy(const struct Lane* lane, uint64_t now) {
  return now < lane->free_at || (lane->in_flight > 0 && now < lane->claimed_at + kLaneAbandonUs);
}

// Fails if the lane is busy, or another CPU takes it first.
RIPPLE_INLINE bool LaneReserve(struct Lane* lane, uint32_t hold_us, uint64_t now) {
  const uint64_t free_at = lane->free_at;
  return now >= free_at && !LaneIsBusy(lane, now) &&
         __sync_bool_compare_and_swap(&lane->free_at, free_at, now + 2 * (uint64_t)hold_us);
}

// For a reserved lane that gets a hold.
RIPPLE_INLINE void LaneClaim(struct Lane* lane, uint64_t now) {
  lane->claimed_at = now;
  lane->in_flight = 0;
}

RIPPLE_INLINE bool InjectorMayHold(const struct Injector* injector, uint64_t now) {
  return now >= injector->not_before && now < injector->lease_until;
}

RIPPLE_INLINE struct TrialResult TrialRefused(enum TrialOutcome why) {
  const struct TrialResult result = {why, 0, 0};
  return result;
}

RIPPLE_INLINE uint32_t LongestHoldOn(const struct Injector* injector) {
  return Least(injector->room_us, Least(injector->longest_hold_us, kLongestHoldUs));
}

// Takes a free lane among the longest few up to `longest_us`. Returns its length, or 0 if all are busy.
RIPPLE_INLINE uint32_t TakeLane(struct Injector* injector, uint32_t longest_us, uint32_t draw, uint64_t now) {
  const uint32_t last = LaneOfHold(longest_us);
  const uint32_t choices = Least(last + 1, kHoldChoices);
  // Where all are short, the longest tells far more than the others, so it gets three draws in four.
  const uint32_t first = longest_us <= kOverlappedHoldUs ? draw % 4 == 0 : draw % choices;
  for (uint32_t i = 0; i < kHoldChoices; ++i) {
    const uint32_t index = (last - (first + i) % choices) % kHoldLengths;
    if (LaneReserve(&injector->lanes[index], HoldOfLane(index), now)) return HoldOfLane(index);
  }
  return 0;
}

// A rule for replies singles out one client. Until that client has earned a whole hold, it gets no more than
// the budget's share as its chance, so even its first few calls are held no more often than anyone's.
RIPPLE_INLINE uint32_t OddsOf(const struct Moment* moment, const struct Account* account, int32_t credit) {
  const bool quiet =
      account->requests.in_window.seen < kQuietRequests && moment->rule.quiet_odds > moment->rule.odds;
  const bool unearned = moment->kind == kTrialOnReply && credit < kCreditPerHold;
  return Least(quiet ? moment->rule.quiet_odds : moment->rule.odds,
               unearned ? kTrialChanceScale / (uint32_t)kCreditPerHold : (uint32_t)kTrialMaxOdds);
}

// The coin is read only once nothing can stop a hold, so neither the trial nor its length depends on it. A
// mark is charged, and takes a lane. `credit` is the client's. Accounts that share an injector may run at the
// same time.
RIPPLE_INLINE struct TrialResult TrialRun(struct Injector* injector, struct Account* account, int32_t* credit,
                                          struct BudgetTime now, const struct Moment* moment) {
  const uint32_t odds = OddsOf(moment, account, *credit);
  if (odds == 0 || moment->random % kTrialChanceScale >= moment->rule.share ||
      (moment->rule.until_us != 0 && now.wall % kTrialSpanUs >= moment->rule.until_us)) {
    return TrialRefused(kTrialNotChosen);
  }
  const uint32_t longest_us = Least(moment->rule.longest_hold_us, LongestHoldOn(injector));
  if (now.steady >= injector->lease_until || longest_us < kShortestHoldUs) return TrialRefused(kTrialNoLease);
  if (now.steady < injector->not_before || !CreditCovers(*credit, moment->cost.requests) ||
      !AccountCovers(account, now, moment->rule.budget_ppm, moment->cost)) {
    return TrialRefused(kTrialNoBudget);
  }
  const uint32_t hold_us = TakeLane(injector, longest_us, (uint32_t)(moment->random >> 32), now.steady);
  if (hold_us == 0) return TrialRefused(kTrialNoLane);

  struct Lane* lane = &injector->lanes[IndexBelow(LaneOfHold(hold_us), kLaneCount)];
  struct TrialResult result = {kTrialSham, (uint16_t)odds, (uint16_t)hold_us};
  if (moment->random / kTrialChanceScale % kTrialChanceScale >= odds) {
    lane->free_at = now.steady;
    return result;
  }
  AccountCharge(account, credit, moment->cost);
  LaneClaim(lane, now.steady);
  result.outcome = kTrialMarked;
  return result;
}
