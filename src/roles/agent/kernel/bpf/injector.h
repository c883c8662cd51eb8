// Counts the requests of planned instances, and picks the messages that may become trials. Each function that
// picks one returns whether RunTrial is due.
#pragma once

#include "roles/agent/kernel/bpf/accounts.h"
#include "roles/agent/kernel/bpf/line.h"
#include "roles/agent/kernel/bpf/long_replies.h"
#include "roles/agent/kernel/bpf/sensor.h"

// This draw only spreads the trials, so it needs no secrecy.
RIPPLE_INLINE bool IsChosen(uint32_t share) {
  return share != 0 && bpf_get_prandom_u32() % kTrialChanceScale < share;
}

RIPPLE_INLINE bool CanBeHeld(const struct Visit* visit, const struct Flow* flow) {
  return visit->packet.plain && visit->packet.ip_bytes != 0 && FitsLine(&visit->packet) &&
         flow->holding == kHoldingNothing && TurnsAllowTrial(&flow->turns);
}

// Whether the other end is sure to see this reply as the start of a message, and it is no greeting.
RIPPLE_INLINE bool IsClearReply(const struct Visit* visit, const struct Flow* flow) {
  if (!StartsMessage(visit) || (visit->first && flow->start_ns == 0)) return false;
  if (flow->requests.last_us == 0 && !visit->in_stream) return false;
  if (visit->previous_bytes >= kBulkBytes && flow->requests.bytes <= kFlowControlBytes &&
      visit->silence_us < kClearSilenceUs) {
    return false;
  }
  return visit->payload == kPayloadTurn || visit->udp ||
         (visit->silence_us >= kClearSilenceUs && visit->previous_bytes < kBulkBytes);
}

// With Nagle's algorithm, requests wait in the client while one is unacknowledged, and then come together.
// So what comes right after a hold is paid for. A chatty connection earns too little to pay by the message.
RIPPLE_INLINE void ChargeWaiter(const struct Visit* visit, struct Flow* flow, const struct Arrival* arrival,
                                struct Entry* entry) {
  enum { kWaiterUs = 600 };  // the client's kernel sends them, with no wait for a process
  flow->await_waiter = false;
  const bool soon = Since(visit, flow->held_at_us) < flow->hold_us + kWaiterUs + flow->round_trip_us;
  if (visit->udp || flow->turns.opening_turns > 0 || !(soon || arrival->after_reply_us < kWaiterUs)) return;
  entry->charged.requests = !flow->turns.chatty;
  entry->charged.bytes = visit->bytes;
}

// Where requests overlap, each write may be one, or the reply to one, however closely it follows the last.
RIPPLE_INLINE bool MayBeAnotherRequest(const struct Visit* visit, const struct Flow* flow) {
  return StartsMessage(visit) || (visit->new_write && flow->pace.overlap > 0);
}

// Whether a message is as long as an HTTP/2 ping, a window update or both, in the wrapping in which
// the server has sent a ping.
RIPPLE_INLINE bool MatchesServersPings(const struct Flow* flow, uint32_t bytes) {
  const uint32_t frames = bytes + kPing - flow->ping_bytes;
  return flow->ping_bytes != 0 && (frames == kWindowUpdate || frames == kPing || frames == 2 * kPing ||
                                   frames == kWindowUpdate + kPing || frames == kWindowUpdate + 2 * kPing);
}

// How many requests a write asks or answers, which a hold on it would delay.
RIPPLE_INLINE uint32_t RequestsIn(const struct Visit* visit, struct Flow* flow) {
  if (MatchesServersPings(flow, visit->bytes))
    return PaceRequestsIn(&flow->pace, visit->from_client ? visit->bytes : 0);
  return visit->from_client ? PaceAsk(&flow->pace, visit->bytes) : PaceAnswer(&flow->pace, visit->bytes);
}

// Returns whether the message may become a trial.
__noinline int CountRequest(struct Visit* visit, struct Flow* flow, struct Entry* entry) {
  if (!visit || !flow || !entry) return false;
  const bool clear = visit->payload == kPayloadTurn || visit->silence_us >= kClearSilenceUs;
  const bool overlaps = flow->unanswered;
  flow->unanswered = true;
  if (visit->first) {
    // On an older connection, this may be the middle of a request, or a repeat.
    const bool is_new = flow->start_ns != 0;
    if (is_new) TurnsOpen(&flow->turns);
    entry->earned.requests = is_new;
    return is_new;
  }
  const uint32_t after_reply_us = Since(visit, flow->replies.last_us);
  const struct Arrival arrival = {
      .bytes = visit->bytes,
      .previous_bytes = visit->previous_bytes,
      .reply_bytes = flow->replies.bytes,
      .after_reply_us = after_reply_us - Least(after_reply_us, flow->round_trip_us),
      .turn = visit->payload == kPayloadTurn,
      .in_stream = visit->in_stream};
  if (flow->await_waiter && !visit->waits) ChargeWaiter(visit, flow, &arrival, entry);
  entry->earned.requests = TurnsEarn(&flow->turns, &arrival);
  if (flow->turns.opening_turns == 0 || overlaps) {
    PaceAdd(&flow->pace, visit->now_us, visit->silence_us, visit->bytes, overlaps);
    if (!MatchesServersPings(flow, visit->bytes)) PaceAddLength(&flow->pace, visit->bytes);
  }
  return (clear || visit->in_stream) && !ArrivalIsInBulk(&arrival);
}

// For each new payload that comes in to an instance.
__noinline int OnRequestPayload(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  struct Entry entry = {.earned = {.bytes = BytesEarned(&flow->turns, &flow->pace, visit->bytes)}};
  bool eligible = false;
  if (StartsMessage(visit)) {
    eligible = CountRequest(visit, flow, &entry);
    // While a busy flow has earnings to settle, it keeps the size at which it earned them.
    if (visit->first || (flow->turns.began && flow->deferred.requests == 0))
      flow->size_class = SizeClassOf(visit->bytes);
    flow->just_earned = entry.earned.requests;
  } else {
    flow->pace.in_window.bytes += visit->bytes;
  }
  visit->requests = MayBeAnotherRequest(visit, flow) ? RequestsIn(visit, flow) : 0;
  entry.waiting = (struct Load){visit->requests, visit->bytes};
  const bool chosen = eligible && CanBeHeld(visit, flow) && IsChosen(flow->request_share);
  if (chosen || !Defer(visit, flow, &entry)) Settle(visit, flow, &entry);
  return chosen;
}

// For the start of each reply that leaves an instance.
__noinline int OnReply(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  const bool push = IsPush(visit);
  const uint32_t bytes = BytesDelayed(visit, flow);
  visit->requests = RequestsIn(visit, flow);
  struct Entry entry = {.waiting = {visit->requests, bytes}, .pushes = push};
  flow->unanswered = false;
  if (push) flow->turns.held_turns = 0;
  if (push && !visit->first) PaceAdd(&flow->pace, visit->now_us, visit->silence_us, bytes, false);
  const bool chosen = IsClearReply(visit, flow) && CanBeHeld(visit, flow) && IsChosen(flow->reply_share) &&
                      !MayBeLong(visit, flow);
  if (chosen || !Defer(visit, flow, &entry)) Settle(visit, flow, &entry);
  return chosen;
}

// For a later packet of a reply.
__noinline int OnMoreOfReply(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  visit->covered = !MayBeAnotherRequest(visit, flow);
  if (visit->covered) return 0;
  struct Entry entry = {.waiting = {RequestsIn(visit, flow), BytesDelayed(visit, flow)}};
  return visit->waits ? Settle(visit, flow, &entry) : 0;
}

// For a packet that is sent again. Short replies are left out: where they overlap, TCP probes even with a
// prompt client.
__noinline int OnResend(const struct Visit* visit, const struct Flow* flow) {
  enum { kShortReplyBytes = 1024 };
  if (!visit || !flow || !record_messages || flow->instance == 0) return 0;
  if (visit->from_client || flow->replies.bytes <= kShortReplyBytes) return 0;
  int32_t* credit = CreditOf(visit, flow);
  if (credit) CreditNoteResend(credit);
  return 0;
}

// For a FIN or an RST. TLS and some databases say goodbye first, which looked like a request.
__noinline int OnClosing(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  if (visit->from_client && !visit->packet.tcp.rst) return 0;  // a request may still be answered
  const bool farewell = flow->just_earned && (flow->unanswered || IsInTls(flow->requests.bytes, kTlsAlert));
  if (!farewell) return 0;
  flow->just_earned = false;
  ReadClock(visit);
  struct Entry entry = {.refund = true};
  return Settle(visit, flow, &entry);
}

// Returns false for a SYN that an earlier agent saw. It neither earns nor is held.
__noinline int AddSyn(struct Visit* visit) {
  if (!visit) return false;
  const struct Tuple tuple = visit->packet.tuple;
  const uint32_t* known = bpf_map_lookup_elem(&syns, &tuple);
  if (known && *known == visit->name) return false;
  bpf_map_update_elem(&syns, &tuple, COPY(visit->name), BPF_ANY);
  return true;
}

// Where messages are not recorded, a connection is one request. Its SYN and its first reply are the moments.
__noinline int OnSynAsRequest(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  if (!AddSyn(visit)) {
    TurnsNoteHold(&flow->turns);
    return false;
  }
  struct Entry entry = {.earned = {.requests = 1}};
  Settle(visit, flow, &entry);
  return CanBeHeld(visit, flow) && IsChosen(flow->request_share);
}

__noinline int OnFirstReply(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow || flow->start_ns == 0) return 0;
  // The trial is logged in the span of the connection's start, so that span must still be open.
  const uint64_t span = (flow->start_ns / 1000 + control.wall_offset_us) / span_us;
  if (TimeOf(visit).wall >= (span + 1) * span_us + reply_grace_us) return 0;
  if (!CanBeHeld(visit, flow) || !IsChosen(flow->reply_share) || MayBeLong(visit, flow)) return 0;
  struct Entry entry = {0};
  Settle(visit, flow, &entry);
  return true;
}
