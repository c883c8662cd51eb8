// The kernel's part in a swap, which engine/budget/swap.h describes. It is the same at either end of a flow.
#pragma once

#include "engine/budget/swap.h"
#include "roles/agent/kernel/bpf/injector.h"
#include "roles/agent/kernel/bpf/jumbo.h"

// For a request that a rule for swaps has just marked.
__noinline int FlipSwap(struct Visit* visit, struct Flow* flow, const struct Moment* moment) {
  struct LineState* line = GetLineState();
  if (!visit || !flow || !moment || !line || !SwapFallsOnAnswer(moment->random)) return 0;
  PutOffHold(&line->injector, visit->trial.hold_us, visit->now_us);
  visit->on_answer = true;
  flow->owed_us = visit->trial.hold_us;
  return 0;
}

// For the next message on a flow that is owed a hold. It ends the debt, whether or not it can be held.
__noinline int HoldOwedAnswer(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  const uint32_t hold_us = flow->owed_us;
  flow->owed_us = 0;
  if (visit->from_client || !flow->swaps || flow->request_share == 0 || !FitsHold(visit, flow) ||
      MayBeLong(visit, flow) || MayMeetJumbo(skb, visit) || !ComesBackUnchanged(skb, visit->hook.ingress)) {
    return 0;
  }
  const struct TrialRule* rule = FindRule(visit, flow, kTrialOnRequest);
  struct Injector* injector = FreshInjector();
  if (!rule || !injector ||
      !TakeOwedLane(injector, hold_us, Since(visit, flow->requests.last_us), visit->now_us)) {
    return 0;
  }
  visit->trial = (struct TrialResult){kTrialMarked, 0, hold_us};
  visit->budget_ppm = rule->budget_ppm;
  visit->swap = true;
  NoteMark(visit, flow, LaneOfHold(hold_us));
  return 0;
}
