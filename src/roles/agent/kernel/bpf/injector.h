// Trials on starts and on first replies.
#pragma once

#include "roles/agent/kernel/bpf/line.h"
#include "roles/agent/kernel/bpf/long_replies.h"
#include "roles/agent/kernel/bpf/siphash.h"

// One eligible moment, and what was decided at it.
struct OldMoment {
  uint64_t time_ns;
  uint32_t port;
  uint32_t new_requests;
  struct TrialRule rule;
  struct TrialResult result;
};

// Counts the moment's request, and runs the shared decision. Not inlined, so it is verified once.
__noinline int Decide(struct OldMoment* moment) {
  if (!moment) return 0;
  const uint32_t port = moment->port;
  struct Instance* instance = bpf_map_lookup_elem(&budgets, &port);
  struct LineState* state = GetLineState();
  if (!instance || !state) return 0;
  const struct BudgetTime now = TimeAt(moment->time_ns);
  const uint32_t random = SipHash(coin_key[0], coin_key[1], __sync_fetch_and_add(&coins_drawn, 1));

  bpf_spin_lock(&state->lock);
  state->lanes.injector.lease_until = control.lease_until_us;
  BudgetAdvance(&instance->budget, now);
  BudgetEarn(&instance->budget, now, moment->new_requests);
  const struct TrialResult result =
      TrialDecide(&state->lanes.injector, &instance->budget, now, moment->rule, random);
  instance->requests += moment->new_requests;
  instance->trials += result.odds != 0;
  instance->holds += result.outcome == kTrialMarked;
  bpf_spin_unlock(&state->lock);

  __sync_fetch_and_add(&counters.outcomes[result.outcome], 1);
  moment->result = result;
  return 0;
}

RIPPLE_INLINE void SetCoin(struct Event* event, const struct OldMoment* moment, struct HoldLength length) {
  event->odds = moment->result.odds;
  event->hold_us = moment->result.odds != 0 ? length.expected_us : 0;
  event->marked = moment->result.outcome == kTrialMarked;
}

// Returns false for a SYN that has been seen before.
RIPPLE_INLINE bool AddRequest(const struct Packet* packet, uint64_t now_ns) {
  const struct Request request = {.start_ns = now_ns, .sequence = packet->tcp.seq};
  if (bpf_map_update_elem(&requests, &packet->tuple, &request, BPF_NOEXIST) == 0) return true;
  const struct Request* known = bpf_map_lookup_elem(&requests, &packet->tuple);
  return known && known->sequence != packet->tcp.seq &&
         bpf_map_update_elem(&requests, &packet->tuple, &request, BPF_EXIST) == 0;
}

RIPPLE_INLINE int OnStart(struct __sk_buff* skb, const struct Packet* packet, enum Side side) {
  struct OldMoment moment = {
      .time_ns = bpf_ktime_get_ns(), .port = packet->tuple.server_port, .new_requests = 1};
  struct Event event = {0};
  event.kind = kEventStart;
  event.side = side;
  event.time_ns = moment.time_ns;
  event.detail = packet->tcp.seq;
  event.tuple = packet->tuple;

  // A repeated SYN neither earns nor is held. The process knows it by its sequence number too.
  if (side != kSideOutbound && bpf_map_lookup_elem(&budgets, &moment.port) &&
      AddRequest(packet, moment.time_ns)) {
    const struct TrialRule* rule = bpf_map_lookup_elem(&start_rules, &moment.port);
    if (rule && packet->plain) moment.rule = *rule;
    Decide(&moment);
    SetCoin(&event, &moment, control.start_hold);
  }
  if (record_flows || event.odds != 0) Emit(&event);
  if (!event.marked) return kPass;
  struct Request* request = bpf_map_lookup_elem(&requests, &packet->tuple);
  if (request) request->state = kRequestSettled;
  struct LineState* state = GetLineState();
  return state ? Hold(skb, &state->lanes, moment.result.lane, side == kSideInbound, false) : kPass;
}

// A trial is logged in the span of its connection's start, so that span must still be open.
RIPPLE_INLINE bool SpanIsOpen(uint64_t start_ns, uint64_t now_ns) {
  return TimeAt(now_ns).wall < (TimeAt(start_ns).wall / span_us + 1) * span_us + reply_grace_us;
}

// For any packet that leaves a socket, other than a SYN.
RIPPLE_INLINE int OnPossibleReply(struct __sk_buff* skb, const struct Packet* packet) {
  struct Event event = {0};
  event.tuple = Reversed(&packet->tuple);
  struct Request* request = bpf_map_lookup_elem(&requests, &event.tuple);
  if (!request || request->state == kRequestSettled) return kPass;
  if (request->state == kRequestReplyHeld) return Follow(skb, request);
  if (packet->tcp.rst || (!packet->tcp.fin && PayloadBytes(packet) == 0)) return kPass;
  if (request->state == kRequestReplying) {
    if (packet->tcp.fin) NoteClosing(request, packet);
    return kPass;
  }

  const uint64_t now_ns = bpf_ktime_get_ns();
  NoteOpening(request, packet, now_ns);
  const struct ReplyRuleKey key = {event.tuple.client, event.tuple.server_port};
  const struct TrialRule* rule = bpf_map_lookup_elem(&reply_rules, &key);
  if (!rule || MayBeLong(packet, now_ns)) return kPass;
  struct OldMoment moment = {.time_ns = now_ns, .port = key.server_port, .rule = *rule};
  if (!SpanIsOpen(request->start_ns, moment.time_ns) || !packet->plain) return kPass;
  Decide(&moment);
  if (moment.result.odds == 0) return kPass;

  event.kind = kEventReply;
  event.time_ns = moment.time_ns;
  event.detail = request->start_ns;
  SetCoin(&event, &moment, control.reply_hold);
  Emit(&event);
  struct LineState* state = GetLineState();
  if (!event.marked || !state) return kPass;
  request->state = kRequestReplyHeld;
  request->lane = moment.result.lane;
  request->held_at_us = TimeAt(moment.time_ns).steady;
  return Hold(skb, &state->lanes, moment.result.lane, false, true);
}
