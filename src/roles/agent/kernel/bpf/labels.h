// Labels each message that the sensor finds. No payload is read, so lengths and times can't prove which of a
// client's messages are requests. Each is therefore one of these, and none goes uncounted:
//
// - Sure: it begins a round, which is the client's messages in a row and then the server's, and nothing
//   suggests that it is anything else. It counts once the server has spoken. These give a rate's lower end.
// - Likely: any other that is taken for a request, such as one that overlaps the last. With the sure ones,
//   these give the best guess.
// - Unlikely: an extra turn or a ping. With all the others, these give the upper end.
//
// A wrong guess between the last two moves no end of a rate. The budget has its own, lower count.
#pragma once

#include "roles/agent/kernel/bpf/visit.h"

// Facts of the protocols: the lengths of HTTP/2's frames, of what TLS adds, and of two whole messages.
enum { kPing = 17, kWindowUpdate = 13, kTls13Record = 22, kTls12Record = 29 };
enum { kTlsAlert = 2, kHttpContinue = 25 };
// Fitted to captures of gRPC-Go, of QUIC, and of clients that send a body late.
enum { kMaxPingsInRow = 3, kMostControlBytes = 112, kAcknowledgementUs = 250000 };
enum { kUsuallySplit = 3, kMostSplitRounds = 7 };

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

// A body that follows its header late looks like a second request, until both have had a reply. So a client's
// message is judged by its connection's earlier rounds. One that is as long as the last is a request.
RIPPLE_INLINE bool IsBody(const struct Visit* visit, struct Round* round) {
  if (round->answers != 0) {
    if (round->asked == 2 && round->answers == 1) {
      round->split += round->split < kMostSplitRounds;
    } else {
      round->split -= round->split > 0;
    }
    round->asked = round->answers = 0;
  }
  round->asked += round->asked < UINT8_MAX;
  return round->asked == 2 && round->split >= kUsuallySplit && visit->bytes != visit->previous_bytes;
}

RIPPLE_INLINE bool AreControlFrames(uint32_t bytes) {
  return bytes <= kMostControlBytes &&
         (bytes % kWindowUpdate == 0 || (bytes >= kPing && (bytes - kPing) % kWindowUpdate == 0) ||
          (bytes >= 2 * kPing && (bytes - 2 * kPing) % kWindowUpdate == 0));
}
// Whether it has the length of some window updates, with up to two pings.
RIPPLE_INLINE bool MayBeFlowControl(const struct Flow* flow, uint32_t bytes) {
  if (flow->http2) return AreControlFrames(bytes + kPing - flow->ping_bytes);
  return AreControlFrames(bytes) || AreControlFrames(bytes - kTls13Record) ||
         AreControlFrames(bytes - kTls12Record);
}

// For the start of a client's message. These are the ways in which one request takes several rounds.
RIPPLE_INLINE bool MayGoOn(const struct Visit* visit, const struct Flow* flow) {
  const uint32_t heard = flow->replies.bytes;
  if (visit->first) return false;
  if (IsInTls(visit->bytes, kTlsAlert) || HasLength(heard, kHttpContinue)) return true;
  return ((flow->http2 || heard >= kBulkBytes) && MayBeFlowControl(flow, visit->bytes)) ||
         (visit->previous_bytes >= kBulkBytes && MayBeFlowControl(flow, heard));
}

// For the start of a message. It stands alone so that the verifier checks it once.
__noinline int Label(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  struct Round* round = &flow->round;
  if (!visit->from_client) {
    const bool invites = HasLength(visit->bytes, kHttpContinue) && visit->bytes != visit->previous_bytes;
    if (!invites || round->asked != 1) round->answers += round->answers < UINT8_MAX;
    visit->ends_round = round->sure;
    round->sure = false;
    return 0;
  }
  visit->extra_turn = IsExtraTurn(visit, flow);
  if (!visit->udp) visit->extra_turn |= IsBody(visit, round);
  // A step of a login may be as long as the one before it.
  const bool in_opening = !visit->first && flow->extra_turns != 0;
  round->sure |= !visit->extra_turn && !in_opening && (visit->udp || !MayGoOn(visit, flow));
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
