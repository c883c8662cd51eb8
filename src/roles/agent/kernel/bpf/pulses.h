// An instance's part in its service's pulses. engine/pulse/pulser.h makes the decisions.
#pragma once

#include "roles/agent/kernel/bpf/accounts.h"
#include "roles/agent/kernel/bpf/jumbo.h"

// In a burst, other CPUs choose the same lanes.
enum { kTriesForLane = 3 };

// The stack has no room for these.
struct PulseScratch {
  struct Event event;
  struct PulseRule rule;
  struct SlotHold hold;
};
DEFINE_MAP(pulse_scratch, BPF_MAP_TYPE_PERCPU_ARRAY, 0, 1, uint32_t, struct PulseScratch);

// For each request. Sets whether Pulse is due, which it is once for a connection in an unmarked slot.
RIPPLE_INLINE void MeetSlot(struct Visit* visit, struct Flow* flow, bool holdable) {
  if (!flow->pulses) return;
  flow->unlogged_requests += !visit->extra_turn;
  visit->pulse_due = flow->in_pulse || flow->connection.slot != (uint32_t)SlotOf(TimeOf(visit).wall);
  visit->may_be_pulsed = holdable && !flow->spared && !flow->unsure;
}

// Returns false if the plan has dropped the instance.
__noinline int PreparePulse(const struct Visit* visit, const struct Flow* flow,
                            struct PulseScratch* scratch) {
  if (!visit || !flow || !scratch) return false;
  const struct Terms* its_terms = bpf_map_lookup_elem(&terms, COPY(flow->instance));
  if (!its_terms || !its_terms->pulses) return false;
  const uint64_t slot = SlotOf(TimeOf(visit).wall);
  scratch->rule = *PulseRuleAt(&its_terms->pulse_rules, slot);
  scratch->event = (struct Event){.time_ns = visit->now_ns, .kind = kEventSlot};
  NameSlot(&scratch->rule, slot, &scratch->event.slot);
  scratch->hold.ppm = scratch->rule.budget_ppm;
  scratch->hold.cost = CostOfMark(visit);
  return true;
}

// Whether the request would be held, if it opened a marked slot that the account can pay for.
__noinline int CouldBePulsed(const struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow || !visit->may_be_pulsed) return false;
  const struct Balance* client = BalanceOf(visit, flow);
  return client && CreditCovers(client->credit, 1);
}

// Sets the scratch's hold. The account must have been settled for this visit.
__noinline int EnterSlot(struct Visit* visit, struct Flow* flow, struct PulseScratch* scratch) {
  if (!visit || !flow || !scratch) return 0;
  struct Instance* instance = bpf_map_lookup_elem(&instances, COPY(flow->instance));
  const struct Injector* injector = FreshInjector();
  scratch->hold.hold_us = 0;
  if (!instance || !injector) return 0;
  struct InstanceState* state = &instance->state;
  struct Pulser* pulser = &state->pulser;
  const struct BudgetTime now = TimeOf(visit);
  const uint64_t slot = SlotOf(now.wall);
  scratch->hold.cost.requests = slot > pulser->slot && CouldBePulsed(visit, flow);

  bpf_spin_lock(&instance->lock);
  const bool enters = PulserEnters(pulser, slot);
  if (enters) {
    PulserDecide(pulser, &scratch->rule,
                 PulserCanPay(pulser, &scratch->rule, injector, &state->account, now, scratch->hold.cost));
    scratch->event.slot.requests = state->unlogged_requests;
    state->unlogged_requests = 0;
    PulserNote(pulser, &scratch->rule, &state->account, now, &scratch->event.slot);
  }
  scratch->hold.hold_us = PulserMeets(pulser, &flow->connection, slot);
  bpf_spin_unlock(&instance->lock);

  scratch->hold.cost.requests = 1;
  if (enters) Emit(&scratch->event);
  return 0;
}

__noinline uint32_t RankOf(const struct Visit* visit, const struct SlotHold* hold, uint32_t lane) {
  const struct LineState* line = GetLineState();
  return visit && hold && line ? RankOfLane(&line->injector, hold, lane, visit->now_us) : UINT32_MAX;
}

__noinline int ChooseLane(const struct Visit* visit, struct SlotHold* hold) {
  uint32_t best = UINT32_MAX;
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) best = Least(best, RankOf(visit, hold, lane));
  if (hold) hold->lane = best % kLaneCount;
  return 0;
}

// Makes the visit a mark with no odds, if the account pays and the line has a place.
__noinline int RunSlotHold(struct Visit* visit, struct Flow* flow, struct SlotHold* hold) {
  if (!visit || !flow || !hold) return 0;
  struct Instance* instance = bpf_map_lookup_elem(&instances, COPY(flow->instance));
  struct Injector* injector = FreshInjector();
  struct Balance* client = BalanceOf(visit, flow);
  if (!instance || !injector || !client) return 0;
  const struct BudgetTime now = TimeOf(visit);

  bpf_spin_lock(&instance->lock);
  const struct Ride ride =
      PulserHolds(&instance->state.pulser, injector, &instance->state.account, &client->credit, now, hold);
  instance->state.holds += ride.hold_us != 0;
  bpf_spin_unlock(&instance->lock);

  if (ride.hold_us == 0) return 0;
  visit->trial = (struct TrialResult){kTrialMarked, 0, ride.hold_us};
  visit->budget_ppm = Least(hold->ppm, kBudgetMaxPpm);
  NoteMark(visit, flow, ride.lane, ride.seat);
  flow->held_at_us = injector->lanes[IndexBelow(ride.lane, kLaneCount)].claimed_at;
  return 0;
}

// For each request in a marked slot.
__noinline int ReportPulse(const struct Visit* visit, struct Event* event) {
  if (!visit || !event) return 0;
  event->kind = kEventPulse;
  event->extra_turn = visit->extra_turn;
  event->marked = visit->trial.outcome == kTrialMarked;
  event->detail = event->marked                    ? kPulseCharged
                  : visit->waits && visit->covered ? (visit->cost.requests ? kPulseCharged : kPulseWaited)
                                                   : kPulsePassed;
  Emit(event);
  return 0;
}

RIPPLE_INLINE void Pulse(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  struct PulseScratch* scratch = bpf_map_lookup_elem(&pulse_scratch, COPY(0U));
  if (!scratch || !PreparePulse(visit, flow, scratch)) return;
  EnterSlot(visit, flow, scratch);
  flow->in_pulse = scratch->hold.hold_us != 0;
  if (scratch->hold.hold_us == 0) return;
  scratch->hold.door = DoorOf(skb, visit);
  if (visit->may_be_pulsed && !MayMeetJumbo(skb, visit) && ComesBackUnchanged(skb, visit->hook.ingress)) {
    for (int i = 0; i < kTriesForLane && visit->trial.outcome != kTrialMarked; ++i) {
      ChooseLane(visit, &scratch->hold);
      RunSlotHold(visit, flow, &scratch->hold);
    }
  }
  ReportPulse(visit, &scratch->event);
}
