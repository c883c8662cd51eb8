// Holds that a caller's agent makes, on exchanges with an instance that has no agent. Plain C, like budget.h.
//
// Such an instance has many holders, and they exchange no messages. Each keeps an Account of its own calls to
// the instance, and runs TrialRun() on that as the instance's agent would. No call is counted by two holders,
// and in each clock minute every holder keeps to its share of its own count. So their sum does too.
//
// The hold also delays a request that the calling process is serving. So the account of that process's own
// instance pays for one request as well, and then rests, so that the same request meets no second such hold.
//
//   if (CallerCovers(own, now, ppm)) result = TrialRun(&injector, &calls, &credit, now, &moment);
//   if (result.outcome == kTrialMarked) CallerPays(own, now, longest_request_us);
#pragma once

#include "engine/budget/trial.h"

// Nothing shows which request a call serves. As a rule it is the latest.
RIPPLE_INLINE struct Load CostToCaller(const struct Account* own, uint32_t requests, uint32_t messages) {
  const struct Load cost = {requests, messages, 0, (uint32_t)own->latest_class};
  return cost;
}

// The account must have been advanced for its `latest_class`.
RIPPLE_INLINE bool CallerCovers(const struct Account* own, struct BudgetTime now, uint32_t ppm) {
  return now.steady >= own->calls_rested_at && AccountCovers(own, now, ppm, CostToCaller(own, 1, 1));
}

RIPPLE_INLINE void CallerPays(struct Account* own, struct BudgetTime now, uint32_t longest_request_us) {
  int32_t no_client = 0;
  AccountCharge(own, &no_client, CostToCaller(own, 1, 1));
  own->calls_rested_at = now.steady + kHoldLimitUs + (uint64_t)kRestInRequests * longest_request_us;
}

// For messages that come behind such a hold. Returns whether they may wait, and if so charges for them.
RIPPLE_INLINE bool CallerPaysToWait(struct Account* own, struct BudgetTime now, uint32_t ppm,
                                    uint32_t messages) {
  int32_t no_client = 0;
  return AccountPays(own, &no_client, now, ppm, CostToCaller(own, 0, messages));
}
