// Finds where each request and reply starts, without reading them. Both ends of a connection find the same
// turns, because a turn is defined by what the sender had received, which its ACK number tells.
#pragma once

#include "roles/agent/kernel/bpf/events.h"
#include "roles/agent/kernel/bpf/labels.h"
#include "roles/agent/kernel/bpf/visit.h"

enum {
  kSilenceUs = 300,
  kBulkSilenceUs = 50000,  // a long message pauses whenever its window is full
  // The other end sees a silence too, whatever the network does to the gap.
  kClearSilenceUs = 2000,
  // A first request that leaves this soon after the handshake has the time of its SYN.
  kAfterHandshakeUs = 1000,
  kLongestHandshakeUs = 500000,  // the SYN's span is still open
  kFullDatagramBytes = 1000,
};

// IPv4 gives a datagram an ID that address translation keeps. Without one, the client's port must do.
RIPPLE_INLINE uint32_t NameOfDatagram(const struct Visit* visit) {
  const struct Packet* packet = &visit->packet;
  const uint16_t port = visit->from_client ? packet->tuple.client_port : packet->tuple.server_port;
  return (uint32_t)(packet->ip_id != 0 ? packet->ip_id : port) << 16 | (uint16_t)visit->bytes;
}

// A ping is no message of the records, so that it spoils no exchange, but it may be a request all the same.
__noinline int ReportPing(const struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow || !visit->from_client || !record_messages) return 0;
  struct Event event = {0};
  Describe(visit, kEventRequest, &event);
  event.ping = true;
  if (!flow->serves) event.detail = flow->owner;
  Emit(&event);
  return 0;
}

// For a packet with a payload. Fills in what the sensor makes of the visit.
__noinline int SensePayload(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  struct Stream* stream = visit->from_client ? &flow->requests : &flow->replies;
  const struct Stream* other = visit->from_client ? &flow->replies : &flow->requests;
  const struct tcphdr* tcp = &visit->packet.tcp;
  const uint32_t sequence = visit->udp ? stream->next : bpf_ntohl(tcp->seq);
  const uint32_t ack = visit->udp ? other->next : tcp->ack_seq;
  const uint32_t end = sequence + visit->bytes;
  const bool first = stream->last_us == 0;
  visit->repeats_tail = !first && end == stream->next;
  if (!first && (int32_t)(end - stream->next) <= 0) return 0;

  // If the message's first packet was lost, it still gives the name.
  visit->name = visit->udp ? NameOfDatagram(visit) : first ? sequence : stream->next;
  stream->next = end;
  if (!visit->udp && IsPing(visit, flow, stream) && !first) return ReportPing(visit, flow);

  visit->first = first;
  visit->silence_us = Since(visit, stream->last_us);
  visit->previous_bytes = stream->bytes;
  visit->new_write = stream->ends_write;
  const uint32_t least_silence =
      stream->ends_write && stream->bytes < kBulkBytes ? kSilenceUs : kBulkSilenceUs;
  if (first || ack != stream->ack) {
    visit->payload = kPayloadTurn;
    stream->turn_us = visit->now_us;
  } else if (visit->udp || visit->silence_us >= least_silence) {
    visit->payload = kPayloadAfterSilence;
    const bool may_answer = !visit->from_client && (other->last_us != 0 || flow->start_ns == 0);
    visit->in_stream = Since(visit, stream->turn_us) >= (may_answer ? kLongestAnswerUs : kStreamUs);
  } else {
    visit->payload = kPayloadGoesOn;
  }
  if (StartsMessage(visit)) {
    stream->bytes = 0;
    stream->first_bytes = Least(visit->bytes, UINT16_MAX);
  }
  stream->bytes = Least(stream->bytes + visit->bytes, INT32_MAX);
  stream->last_us = visit->now_us;
  // An acknowledgement leaves the turn to the next request.
  if (!visit->from_client || !AcknowledgesDatagrams(visit, flow)) stream->ack = ack;
  stream->ends_write = tcp->psh;
  if (visit->udp && !visit->from_client && visit->bytes >= kFullDatagramBytes) flow->had_full_datagram = true;
  if (StartsMessage(visit) && !flow->doubted) Label(visit, flow);
  return 0;
}

// Nothing tells whose such a reply is, and its call was made before the records began.
RIPPLE_INLINE bool AnswersUnseenRequest(const struct Visit* visit, const struct Flow* flow) {
  return !flow->serves && flow->start_ns == 0 && flow->requests.last_us == 0 && flow->owner == 0 &&
         WatchedUs(visit->now_us) <= kFirstRepliesUs;
}

// For the start of a message, after any trial on it.
__noinline int ReportMessage(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow || AnswersUnseenRequest(visit, flow)) return 0;
  struct Event event = {0};
  Describe(visit, visit->from_client ? kEventRequest : kEventReply, &event);
  event.extra_turn = visit->from_client ? visit->extra_turn : MayBeServersGoodbye(visit, flow);
  event.opens =
      visit->from_client && visit->first && (visit->udp ? flow->replies.last_us == 0 : flow->start_ns != 0);
  event.ends_round = visit->ends_round;
  event.redirected = flow->redirected;
  if (!flow->serves) {
    event.detail = flow->owner;
    event.alert = IsInTls(visit->bytes, kTlsAlert);
    if (visit->from_client && visit->first && !visit->udp && !visit->swap && flow->replies.last_us == 0 &&
        Since(visit, flow->since_us) < kAfterHandshakeUs &&
        Since(visit, flow->start_ns / 1000) < kLongestHandshakeUs) {
      event.time_ns = flow->start_ns;
      event.handshake_steps = Since(visit, flow->start_ns / 1000) / kHandshakeStepUs;
    }
  }
  Emit(&event);
  return 0;
}
