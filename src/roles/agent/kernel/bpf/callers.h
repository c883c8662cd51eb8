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
  kPaysForJoiners,
  kOwesForJoiners,  // they have been delayed already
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
                       : question >= kPaysForJoiners
                           ? CallerPaysForMore(own, open, now, visit->budget_ppm, question == kOwesForJoiners)
                           : CallerCovers(own, open, now, visit->budget_ppm);
  if (covered && question == kPaysTrial && visit->trial.outcome == kTrialMarked)
    CallerPays(own, open, now, its_terms->longest_request_us);
  bpf_spin_unlock(&caller->lock);
  return covered;
}

__noinline int AskAbout(const struct Visit* visit, const struct Flow* flow, uint32_t question,
                        uint32_t requests) {
  const struct Instance* caller = flow ? bpf_map_lookup_elem(&instances, COPY(flow->caller)) : 0;
  if (!visit || !flow || !caller) return false;
  for (uint32_t step = 0; step < kBudgetsOfLoad; ++step)
    AdvanceBudget(visit, flow->caller, caller->state.account.latest_class, step);
  return AskAdvancedCaller(visit, flow, question, requests);
}

// For any flow. The limit is the visit's `budget_ppm`.
__noinline int AskCaller(const struct Visit* visit, const struct Flow* flow, uint32_t question) {
  if (!visit || !flow) return false;
  if (flow->serves || flow->caller == 0) return true;
  const struct Nest* nest = NestOf(flow->caller);
  if (!nest || (question == kCouldPay && MayServeHeldRequest(visit, flow->caller))) return false;
  return AskAbout(visit, flow, question,
                  OpenRequestsOf(visit, flow->caller) + (visit->swap ? nest->joiners : 0));
}

// A swap delays a call's answer either way, and a request that comes meanwhile may wait for that answer too.
// So the caller pays beforehand for as many such joiners as its calls have lately had, and for any more when
// the answer comes. This is for the start of each message of a call that could have a swap. Returns whether
// the answer may be held.
__noinline int FollowJoiners(struct Visit* visit, struct Flow* flow) {
  struct Nest* nest = flow ? NestOf(flow->caller) : 0;
  if (!visit || !flow || !nest) return false;
  if (visit->from_client) {
    if (flow->paid_joiners == 0 || visit->trial.outcome == kTrialMarked) flow->arrivals = nest->arrivals;
    return true;
  }
  if (flow->requests.last_us == 0) return true;
  const uint32_t joiners =
      Least((uint16_t)(nest->arrivals - flow->arrivals), OpenRequestsOf(visit, flow->caller));
  if (joiners != nest->joiners) nest->joiners = joiners > nest->joiners ? joiners : nest->joiners - 1;
  const uint32_t paid = flow->paid_joiners;
  flow->paid_joiners = 0;
  if (paid == 0 || joiners == 0) return true;
  bpf_spin_lock(&nest->lock);
  ExposeAll(&nest->serving);
  bpf_spin_unlock(&nest->lock);
  if (joiners < paid) return true;
  const struct TrialRule* rule = FindRule(visit, flow, kTrialOnRequest);
  visit->budget_ppm = rule ? rule->budget_ppm : 0;
  return AskAbout(visit, flow, flow->owed_us != 0 ? kPaysForJoiners : kOwesForJoiners, joiners + 1 - paid);
}
