// Finds where each request and reply starts, without reading them. Both ends of a connection find the same
// turns, because a turn is defined by what the sender had received, which its ACK number tells.
#pragma once

#include "roles/agent/kernel/bpf/events.h"
#include "roles/agent/kernel/bpf/split_requests.h"
#include "roles/agent/kernel/bpf/visit.h"

enum {
  kSilenceUs = 300,
  kBulkSilenceUs = 50000,  // a long message pauses whenever its window is full
  // The other end sees a silence too, whatever the network does to the gap.
  kClearSilenceUs = 2000,
  // A first request that leaves this soon after the handshake has the time of its SYN.
  kAfterHandshakeUs = 1000,
  kLongestHandshakeUs = 500000,  // the SYN's span is still open
  kMaxPingsInRow = 3,
  kFullDatagramBytes = 1000,
  kAcknowledgementUs = 250000,
};

// gRPC exchanges HTTP/2 pings around each call, with window updates. They would look like requests.
enum { kPing = 17, kWindowUpdate = 13, kTls13Record = 22, kTls12Record = 29 };
enum { kTlsAlert = 2, kHttpContinue = 25 };
enum { kClientFin = 1, kServerFin = 2 };

RIPPLE_INLINE bool IsInTls(uint32_t bytes, uint32_t content) {
  return bytes == content + kTls13Record || bytes == content + kTls12Record;
}
RIPPLE_INLINE bool HasLength(uint32_t bytes, uint32_t frames) {
  return bytes == frames || IsInTls(bytes, frames);
}

// The length of the answer to the ping that a payload may hold, or 0.
RIPPLE_INLINE uint8_t AnswerToPing(uint32_t bytes) {
  if (HasLength(bytes, kWindowUpdate + kPing)) return bytes - kWindowUpdate;
  return HasLength(bytes, kWindowUpdate + 2 * kPing) ? bytes - kWindowUpdate - kPing : 0;
}

// A ping from either end, with its answer, shows how long the connection's pings are. Real messages can have
// those lengths too, so only a few in a row are ever passed over. Only data draws a window update, so two
// such exchanges in a row were requests.
RIPPLE_INLINE bool IsPing(const struct Visit* visit, struct Flow* flow, struct Stream* stream) {
  const uint32_t bytes = visit->bytes;
  const uint8_t answer = AnswerToPing(bytes);
  const bool answers = !visit->from_client && bytes == flow->asked_ping && flow->client_sent_last;
  if (answers && flow->ping_answered) {
    flow->has_no_pings = true;
    flow->http2 = false;
  }
  if (flow->has_no_pings) return false;
  flow->ping_answered = visit->from_client ? flow->ping_answered && !flow->client_sent_last : answers;
  flow->client_sent_last = visit->from_client;
  if (bytes == (visit->from_client ? flow->server_pinged : flow->asked_ping) && flow->requests.varies) {
    flow->http2 = true;
    flow->ping_bytes = bytes;
  }
  if (visit->from_client) {
    flow->asked_ping = answer;
    flow->server_pinged = 0;
  } else if (flow->server_pinged == 0) {
    flow->server_pinged = answer;
  }
  if (answer == 0 && !HasLength(bytes, kPing) && !HasLength(bytes, kWindowUpdate)) stream->varies = true;
  const uint32_t frames = bytes + kPing - flow->ping_bytes;
  if (frames != kPing && frames != kWindowUpdate && frames != kWindowUpdate + kPing &&
      frames != kWindowUpdate + 2 * kPing) {
    stream->pings = 0;
    return false;
  }
  if (!flow->http2 || stream->pings == kMaxPingsInRow) return false;
  stream->pings += 1;
  return true;
}

// IPv4 gives a datagram an ID that address translation keeps. Without one, the client's port must do.
RIPPLE_INLINE uint32_t NameOfDatagram(const struct Visit* visit) {
  const struct Packet* packet = &visit->packet;
  const uint16_t port = visit->from_client ? packet->tuple.client_port : packet->tuple.server_port;
  return (uint32_t)(packet->ip_id != 0 ? packet->ip_id : port) << 16 | (uint16_t)visit->bytes;
}

// A protocol that sends long replies over UDP, such as QUIC, acknowledges them itself. That takes datagrams
// that are short, and much shorter than the request.
RIPPLE_INLINE bool AcknowledgesDatagrams(const struct Visit* visit, const struct Flow* flow) {
  return visit->udp && visit->bytes <= kFlowControlBytes && 2 * visit->bytes <= flow->asked_bytes &&
         flow->had_full_datagram && Since(visit, flow->replies.last_us) < kAcknowledgementUs;
}

// The end of a client's TLS 1.3 handshake with either hash, or its goodbye. A busy client sends them late.
RIPPLE_INLINE bool MayBeTlsTurn(uint32_t bytes) {
  return bytes == 64 || bytes == 80 || IsInTls(bytes, kTlsAlert);
}

// For the start of a client's message. A new connection's first exchanges are one request while each follows
// the last at once, as those of a handshake, a login and a goodbye do. Those are steps that differ, so one as
// long as the last is a request of its own.
RIPPLE_INLINE bool IsExtraTurn(const struct Visit* visit, struct Flow* flow) {
  if (AcknowledgesDatagrams(visit, flow)) return true;
  flow->asked_bytes = Least(visit->bytes, UINT8_MAX);
  flow->had_full_datagram = false;
  if (visit->first) {
    flow->extra_turns = visit->udp || flow->start_ns == 0 ? 0 : kOpeningTurns;
    return false;
  }
  if (flow->extra_turns == 0) return false;
  const uint32_t pause_us = Least(visit->silence_us, Since(visit, flow->replies.last_us));
  const bool prompt = pause_us < kOpeningPromptUs + flow->round_trip_us || MayBeTlsTurn(visit->bytes);
  flow->extra_turns = prompt ? flow->extra_turns - 1 : 0;
  return prompt && visit->bytes != visit->previous_bytes;
}

// For the start of a message over TCP. It stands alone so that the verifier checks it once.
__noinline int FollowRound(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  if (visit->from_client) {
    visit->extra_turn |= IsBody(visit, &flow->round);
  } else {
    NoteServersMessage(&flow->round,
                       HasLength(visit->bytes, kHttpContinue) && visit->bytes != visit->previous_bytes);
  }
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
  if (!visit->udp && IsPing(visit, flow, stream) && !first) return 0;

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
    visit->in_stream = Since(visit, stream->turn_us) >= kStreamUs;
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
  if (visit->from_client && StartsMessage(visit) && !flow->doubted)
    visit->extra_turn = IsExtraTurn(visit, flow);
  if (StartsMessage(visit) && !visit->udp) FollowRound(visit, flow);
  return 0;
}

// For the start of a server's message. Only the first after a request is surely needed by the client. Any
// other may be a goodbye, whatever its length, and so may an alert that follows the client's own. A client
// that has closed the connection may be waiting for nothing at all.
RIPPLE_INLINE bool MayBeServersGoodbye(const struct Visit* visit, const struct Flow* flow) {
  if (flow->fins & kClientFin) return true;
  if (visit->first) return false;
  // A FIN makes it a turn, even if this hook didn't see it.
  if (visit->payload != kPayloadTurn || Since(visit, flow->requests.last_us) > visit->silence_us) return true;
  return !visit->udp && IsInTls(visit->bytes, kTlsAlert) && visit->previous_bytes != visit->bytes &&
         IsInTls(flow->requests.bytes, kTlsAlert);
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
  if (!flow->serves) {
    event.detail = flow->owner;
    event.alert = IsInTls(visit->bytes, kTlsAlert);
    if (visit->from_client && visit->first && !visit->udp && flow->replies.last_us == 0 &&
        Since(visit, flow->since_us) < kAfterHandshakeUs &&
        Since(visit, flow->start_ns / 1000) < kLongestHandshakeUs) {
      event.time_ns = flow->start_ns;
      event.handshake_steps = Since(visit, flow->start_ns / 1000) / kHandshakeStepUs;
    }
  }
  Emit(&event);
  return 0;
}
