// A call of an instance's that comes back by an unseen way is a request within a request. So where that is
// suspected, the instance holds no two exchanges of which one may lie within the other. It is suspected of
// the clients that the plan calls unsure, and of all clients while a callee is new. A call that the
// instance's own agent holds is such an exchange for certain.
#pragma once

#include "engine/budget/swap.h"
#include "roles/agent/kernel/bpf/visit.h"

// A request that gets no answer is forgotten once the period after that of its hold has ended.
enum { kOpenPeriodUs = 1000000, kOpenPeriods = 2 };

// The requests that were held in one period, and are unanswered.
struct OpenRequests {
  uint64_t released_us;  // the first of them
  uint32_t period;
  uint32_t count;
};

struct Nest {
  struct bpf_spin_lock lock;
  uint64_t new_callee_until_us;
  uint64_t suspect_held_us;
  struct OpenRequests open[kOpenPeriods];
  struct Serving serving;  // counted only on a host that holds calls, like the next two
  uint16_t arrivals;       // of requests, modulo its range
  uint16_t joiners;        // the most that have lately come during one call; see callers.h
};

// Instances that share an entry are only held less.
DEFINE_MAP(nests, BPF_MAP_TYPE_ARRAY, 0, kMaxInstances, uint32_t, struct Nest);

RIPPLE_INLINE struct Nest* NestOf(uint32_t instance) {
  return bpf_map_lookup_elem(&nests, COPY(instance % kMaxInstances));
}

RIPPLE_INLINE uint32_t PeriodOf(const struct Visit* visit) { return visit->now_us / kOpenPeriodUs + 1; }

RIPPLE_INLINE bool IsSuspect(const struct Visit* visit, const struct Flow* flow, const struct Nest* nest) {
  return flow->unsure || visit->now_us < nest->new_callee_until_us;
}

RIPPLE_INLINE bool HasOpenRequest(const struct Visit* visit, const struct Nest* nest,
                                  uint64_t released_by_us) {
  for (int i = 0; i < kOpenPeriods; ++i) {
    const struct OpenRequests* open = &nest->open[i];
    if (open->count != 0 && open->period + kOpenPeriods > PeriodOf(visit) &&
        open->released_us <= released_by_us) {
      return true;
    }
  }
  return false;
}

// For a call by the instance's process.
__noinline int MayServeHeldRequest(const struct Visit* visit, uint32_t instance) {
  if (!visit) return true;
  const struct Nest* nest = NestOf(instance);
  return !nest || HasOpenRequest(visit, nest, visit->now_us) ||
         CountServing(&nest->serving, visit->now_us).exposed != 0;
}

__noinline uint32_t OpenRequestsOf(const struct Visit* visit, uint32_t instance) {
  const struct Nest* nest = NestOf(instance);
  return visit && nest ? CountServing(&nest->serving, visit->now_us).open : 0;
}

// Whether the visit's exchange may lie within one that was held, or around one.
__noinline int MayShareHold(const struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow) return true;
  const struct Nest* nest = NestOf(flow->instance);
  if (!nest) return true;
  const uint64_t asked_us = visit->from_client ? visit->now_us : flow->requests.last_us;
  // A request that comes during a swap on a call may wait for that call.
  if (flow->serves && visit->from_client && nest->suspect_held_us > visit->now_us) return true;
  if (!visit->from_client && asked_us != 0 && !visit->in_stream && nest->suspect_held_us > asked_us)
    return true;
  return IsSuspect(visit, flow, nest) && HasOpenRequest(visit, nest, asked_us);
}

// Takes a served flow's request out of the count of open ones.
__noinline int Uncount(struct Flow* flow) {
  struct Nest* nest = flow && flow->ticket_from != 0 ? NestOf(flow->ticket_from - 1U) : 0;
  if (!nest) return 0;
  bpf_spin_lock(&nest->lock);
  if (flow->ticket_from != 0) CloseRequest(&nest->serving, flow->ticket);
  flow->ticket_from = 0;
  bpf_spin_unlock(&nest->lock);
  return 0;
}

// Counts it for the flow's instance, with the round that its ticket has.
__noinline int CountAsOpen(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  const uint16_t from = flow->instance % kMaxInstances + 1;
  if (flow->ticket_from == from && flow->ticket.period == (uint16_t)(visit->now_us / kServingPeriodUs))
    return 0;
  Uncount(flow);
  struct Nest* nest = NestOf(flow->instance);
  if (!nest) return 0;
  bpf_spin_lock(&nest->lock);
  if (flow->ticket_from == 0) {
    flow->ticket = ReopenRequest(&nest->serving, visit->now_us, flow->ticket.round);
    flow->ticket_from = from;
    ++nest->arrivals;
  }
  bpf_spin_unlock(&nest->lock);
  return 0;
}

// For each hold.
__noinline int NoteNestedHold(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  struct Nest* nest = NestOf(flow->serves ? flow->instance : flow->caller);
  if (!nest) return 0;
  if (!flow->serves) {
    nest->suspect_held_us = visit->now_us + (visit->swap ? kLongestOwedUs : 0);
    if (visit->swap && flow->caller != 0) flow->paid_joiners = nest->joiners + 1;
    bpf_spin_lock(&nest->lock);
    ExposeAll(&nest->serving);
    bpf_spin_unlock(&nest->lock);
    return 0;
  }
  if (IsSuspect(visit, flow, nest)) nest->suspect_held_us = visit->now_us;
  const bool was_counted = flow->ticket_from != 0;
  Uncount(flow);
  flow->ticket.round = ExposedRound(&nest->serving);
  if (was_counted) CountAsOpen(visit, flow);
  if (!visit->from_client || visit->in_stream) return 0;
  const uint32_t period = flow->held_period = PeriodOf(visit);
  const uint64_t released_us = visit->now_us + visit->trial.hold_us;
  struct OpenRequests* open = &nest->open[IndexBelow(period, kOpenPeriods)];
  bpf_spin_lock(&nest->lock);
  if (open->period != period) open->count = 0;
  if (open->count == 0 || released_us < open->released_us) open->released_us = released_us;
  open->period = period;
  ++open->count;
  bpf_spin_unlock(&nest->lock);
  return 0;
}

// For the reply to a held request.
__noinline int NoteHeldAnswer(struct Flow* flow) {
  struct Nest* nest = flow ? NestOf(flow->instance) : 0;
  if (!nest) return 0;
  const uint32_t period = flow->held_period;
  flow->held_period = 0;
  struct OpenRequests* open = &nest->open[IndexBelow(period, kOpenPeriods)];
  bpf_spin_lock(&nest->lock);
  if (open->period == period && open->count != 0) --open->count;
  bpf_spin_unlock(&nest->lock);
  return 0;
}
