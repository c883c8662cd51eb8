// Holds that a caller's agent makes, on exchanges with an instance that has no agent. Plain C, like budget.h.
//
// Such an instance has many holders, and they exchange no messages. Each keeps an Account of its own calls to
// the instance, and runs TrialRun() on that as the instance's agent would. No call is counted by two holders,
// and in each clock minute every holder keeps to its share of its own count. So their sum does too.
//
// The hold also delays requests that the calling process is serving. Nothing shows which, and one call may
// serve many, as where they are batched. So the account of that process's own instance pays for all of its
// open requests. Those are then exposed: no call is held again until each has been answered.
//
// A process that may be serving a request which is not counted here gets no hold on its calls. As a margin, a
// hold costs at least one request, and the account rests for ten longest requests after it.
//
//   open = CountServing(&serving, now.steady);
//   if (open.exposed == 0 && CallerCovers(own, open.open, now, ppm))
//     result = TrialRun(&injector, &calls, &credit, now, &moment);
//   if (result.outcome == kTrialMarked) CallerPays(own, open.open, now, longest_us), ExposeAll(&serving);
#pragma once

#include "engine/budget/trial.h"

// A connection may vanish unseen. So a request leaves the count once the period after its own has ended,
// unless it has been found open and counted again.
enum { kServingPeriodUs = 60000000, kServingPeriods = 2 };

struct ServingCounts {
  uint32_t period;
  uint32_t open;
  uint32_t exposed;  // those of them that a hold may have delayed
};

// An instance's requests that have had no answer yet. All-zero is a valid start. The caller locks it.
struct Serving {
  struct ServingCounts periods[kServingPeriods];
  uint32_t round;  // how often all were exposed
};

// What a connection keeps while its request is open: the low bits of its period, and of the round in which it
// came. It is exposed once that round is over.
struct Ticket {
  uint16_t period;
  uint16_t round;
};

RIPPLE_INLINE struct ServingCounts* CountsOfTicket(struct Serving* serving, struct Ticket ticket) {
  return &serving->periods[IndexBelow(ticket.period, kServingPeriods)];
}

// For a request that came in that round. `now` is BudgetTime::steady, here and below. One that is slightly in
// the past is harmless.
RIPPLE_INLINE struct Ticket ReopenRequest(struct Serving* serving, uint64_t now, uint16_t round) {
  const uint32_t period = (uint32_t)(now / kServingPeriodUs);
  const struct Ticket ticket = {(uint16_t)period, round};
  struct ServingCounts* counts = CountsOfTicket(serving, ticket);
  if (counts->period != period) counts->open = counts->exposed = 0;
  counts->period = period;
  ++counts->open;
  counts->exposed += round != (uint16_t)serving->round;
  return ticket;
}

RIPPLE_INLINE void CloseRequest(struct Serving* serving, struct Ticket ticket) {
  struct ServingCounts* counts = CountsOfTicket(serving, ticket);
  if ((uint16_t)counts->period != ticket.period || counts->open == 0) return;
  --counts->open;
  if (ticket.round != (uint16_t)serving->round && counts->exposed != 0) --counts->exposed;
}

// The round of a request that has been held by itself, or may have been.
RIPPLE_INLINE uint16_t ExposedRound(const struct Serving* serving) { return (uint16_t)(serving->round - 1); }

// NOLINTBEGIN(modernize-loop-convert): this is C
RIPPLE_INLINE void ExposeAll(struct Serving* serving) {
  for (int i = 0; i < kServingPeriods; ++i) serving->periods[i].exposed = serving->periods[i].open;
  ++serving->round;
}

// Sums the periods that are remembered.
RIPPLE_INLINE struct ServingCounts CountServing(const struct Serving* serving, uint64_t now) {
  struct ServingCounts sum = {(uint32_t)(now / kServingPeriodUs), 0, 0};
  for (int i = 0; i < kServingPeriods; ++i) {
    if (serving->periods[i].period + kServingPeriods <= sum.period) continue;
    sum.open += serving->periods[i].open;
    sum.exposed += serving->periods[i].exposed;
  }
  return sum;
}
// NOLINTEND(modernize-loop-convert)

// Nothing shows the sizes of those requests. As a rule they are like the latest.
RIPPLE_INLINE struct Load CostToCaller(const struct Account* own, uint32_t requests, uint32_t messages) {
  const struct Load cost = {requests, messages, 0, (uint32_t)own->latest_class};
  return cost;
}

RIPPLE_INLINE struct Load CostOfHeldCall(const struct Account* own, uint32_t open) {
  return CostToCaller(own, open + (open == 0), open + (open == 0));
}

// The account must have been advanced for its `latest_class`.
RIPPLE_INLINE bool CallerCovers(const struct Account* own, uint32_t open, struct BudgetTime now,
                                uint32_t ppm) {
  return now.steady >= own->calls_rested_at && AccountCovers(own, now, ppm, CostOfHeldCall(own, open));
}

RIPPLE_INLINE void CallerPays(struct Account* own, uint32_t open, struct BudgetTime now,
                              uint32_t longest_request_us) {
  int32_t no_client = 0;
  AccountCharge(own, &no_client, CostOfHeldCall(own, open));
  own->calls_rested_at = now.steady + kHoldLimitUs + (uint64_t)kRestInRequests * longest_request_us;
}

// For requests that have come since. Returns whether they may be delayed, and if so charges for them.
RIPPLE_INLINE bool CallerPaysForMore(struct Account* own, uint32_t requests, struct BudgetTime now,
                                     uint32_t ppm, bool in_any_case) {
  int32_t no_client = 0;
  const struct Load cost = CostOfHeldCall(own, requests);
  if (!in_any_case && !AccountCovers(own, now, ppm, cost)) return false;
  AccountCharge(own, &no_client, cost);
  return true;
}

// For messages that come behind such a hold. Returns whether they may wait, and if so charges for them.
RIPPLE_INLINE bool CallerPaysToWait(struct Account* own, struct BudgetTime now, uint32_t ppm,
                                    uint32_t messages) {
  int32_t no_client = 0;
  return AccountPays(own, &no_client, now, ppm, CostToCaller(own, 0, messages));
}
