// A call to an instance that has no agent is held here, as that instance's agent would hold it. Its flow's
// `instance` is then this host's account of its calls there. This file keeps the other side of
// engine/budget/calls.h: the account of the instance for which the calling process answers.
#pragma once

#include "engine/budget/calls.h"
#include "roles/agent/kernel/bpf/accounts.h"
#include "roles/agent/kernel/bpf/nested_holds.h"

enum CallerQuestion {
  kCouldPay,   // before a trial
  kPaysTrial,  // after it: a sham is asked too, so that the coin doesn't choose which trials count
  kPaysToWait,
};

__noinline int AskAdvancedCaller(const struct Visit* visit, const struct Flow* flow, uint32_t question,
                                 uint32_t open) {
  if (!visit || !flow) return false;
  struct Instance* caller = bpf_map_lookup_elem(&instances, COPY(flow->caller));
  const struct Terms* its_terms = bpf_map_lookup_elem(&terms, COPY(flow->caller));
  if (!caller || !its_terms) return false;
  struct Account* own = &caller->state.account;
  const struct BudgetTime now = TimeOf(visit);

  bpf_spin_lock(&caller->lock);
  const bool covered = question == kPaysToWait
                           ? CallerPaysToWait(own, now, visit->budget_ppm, visit->cost.messages)
                           : CallerCovers(own, open, now, visit->budget_ppm);
  if (covered && question == kPaysTrial && visit->trial.outcome == kTrialMarked)
    CallerPays(own, open, now, its_terms->longest_request_us);
  bpf_spin_unlock(&caller->lock);
  return covered;
}

// For any flow. The limit is the visit's `budget_ppm`.
__noinline int AskCaller(const struct Visit* visit, const struct Flow* flow, uint32_t question) {
  if (!visit || !flow) return false;
  if (flow->serves || flow->caller == 0) return true;
  const struct Instance* caller = bpf_map_lookup_elem(&instances, COPY(flow->caller));
  if (!caller || (question == kCouldPay && MayServeHeldRequest(visit, flow->caller))) return false;
  for (uint32_t step = 0; step < kBudgetsOfLoad; ++step)
    AdvanceBudget(visit, flow->caller, caller->state.account.latest_class, step);
  return AskAdvancedCaller(visit, flow, question, OpenRequestsOf(visit, flow->caller));
}
