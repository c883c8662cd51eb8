// The kernel's part in a swap, which engine/budget/swap.h describes. It is the same at either end of a flow.
#pragma once

#include "engine/budget/swap.h"
#include "roles/agent/kernel/bpf/injector.h"
#include "roles/agent/kernel/bpf/jumbo.h"

// A held answer's stage goes up by one for each kLateStepUs that its latest part came after its first.
enum { kNoAnswerDue, kAnswerOwed, kAnswerHeld };
enum { kLateStepUs = 125 };

// For a request that a rule for swaps has just marked.
__noinline int FlipSwap(struct Visit* visit, struct Flow* flow, const struct Moment* moment) {
  struct LineState* line = GetLineState();
  if (!visit || !flow || !moment || !line || !SwapFallsOnAnswer(moment->random)) return 0;
  PutOffHold(&line->injector, visit->trial.hold_us, visit->now_us);
  visit->on_answer = true;
  flow->answer_stage = kAnswerOwed;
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

RIPPLE_INLINE bool SaysGoodbye(const struct Visit* visit) {
  return visit->payload == kPayloadNone || IsInTls(visit->bytes, kTlsAlert);
}

// A client may wait for any part of an answer, or for the server's FIN. Whatever comes after the first part
// waits less than the hold, or not at all, and the test must know. This is for each new payload and FIN of a
// flow with an `answer_stage`, after any hold on it.
//
// No message of the client's shows that the answer is over: an acknowledgement and the rest of the answer are
// the same packets as the next request and its answer. Only a goodbye that the server returns at once does.
__noinline int FollowAnswer(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  const bool held = flow->answer_stage >= kAnswerHeld;
  ReadClock(visit);
  if (visit->from_client) {
    if (held && SaysGoodbye(visit)) flow->goodbye_us = visit->now_us;
    return 0;
  }
  if (held && SaysGoodbye(visit) && (uint32_t)visit->now_us - flow->goodbye_us < kLongestHoldUs) return 0;
  if (visit->swap) {
    flow->answer_stage = kAnswerHeld;
    return 0;
  }
  const uint32_t late_us = held ? Least(Since(visit, flow->held_at_us), kLongestHoldUs) : kLongestHoldUs;
  const uint32_t steps = late_us / kLateStepUs;
  if (flow->answer_stage == kAnswerHeld + steps) return 0;
  flow->answer_stage = late_us == kLongestHoldUs ? kNoAnswerDue : kAnswerHeld + steps;
  struct Event event = {0};
  Describe(visit, kEventLateAnswer, &event);
  event.detail = (steps + 1) * kLateStepUs;
  Emit(&event);
  return 0;
}
