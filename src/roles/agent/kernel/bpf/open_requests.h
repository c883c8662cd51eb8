// Tells whether a served connection's request may still be open, for the count that engine/budget/calls.h
// needs.
//
// A server's message need not be the whole answer: it may be a TLS ticket, a "100 Continue" or early headers.
// So a request stays open until its client begins the next or its server closes the connection, unless the
// message is known to be a last one. That is learned for each listener, from the sizes of the messages after
// which clients went on and the server never did. Where requests overlap, no message shows that all are over.
//
// A client that speaks twice in a row has sent two requests, or one whose body came late. It counts as two
// until its listener has shown that a first part of that size draws no answer of its own, and for good once
// the listener has seemed to give one.
#pragma once

#include "roles/agent/kernel/bpf/labels.h"
#include "roles/agent/kernel/bpf/nested_holds.h"

enum {
  // An answer that has begun is over after this much silence.
  kLongestAnswerPauseUs = 600000000,
  // So is a connection's first answer, if it has the size of a later whole one.
  kFirstAnswerPauseUs = 60000000,
  // A body follows its head within this.
  kLatestBodyUs = 1000000,
  // A head must go unanswered for this many longest requests, which is a minute by default.
  kHeadProofInRequests = 600,
};

// Stands for any head in a connection's first request. No SizeBit() of a head is as high.
static const uint64_t kOpeningHead = 1ULL << 63;

// A bit for each SizeBit().
struct AnswerSizes {
  uint64_t ended;
  uint64_t went_on;
};

// A connection's first request has the handshakes in it.
struct Answers {
  struct AnswerSizes first;
  struct AnswerSizes later;
  uint64_t heads;         // as in Flow: the sizes of first parts that have drawn no answer of their own
  uint64_t answers_both;  // not 0 once any may have
};

DEFINE_MAP(answers, BPF_MAP_TYPE_LRU_HASH, 0, kMaxListeners, struct Listener, struct Answers);

// Each doubling has four sizes.
__noinline uint64_t SizeBit(uint32_t bytes) {
  uint64_t top = Least(bytes, 1 << 16);
  uint64_t doublings = 0;
  for (; doublings < 14 && top >= 8; ++doublings) top /= 2;
  return 1ULL << (4 * doublings + top) % 64;
}

RIPPLE_INLINE bool AreWhole(const struct AnswerSizes* sizes, uint64_t bit) {
  return sizes->ended & ~sizes->went_on & bit;
}

__noinline int MayOverlap(const struct Flow* flow, const struct Listener* socket) {
  if (!flow || !socket || flow->has_overlapped) return true;
  if (flow->heads == 0) return false;
  const struct Listener key = *socket;  // as with COPY
  const struct Answers* known = bpf_map_lookup_elem(&answers, &key);
  return !known || known->answers_both || (flow->heads & ~known->heads) != 0;
}

// For a served connection whose client has been seen to speak.
__noinline int MayBeOpen(const struct Visit* visit, const struct Flow* flow, const struct Listener* socket) {
  if (!visit || !flow || !socket || flow->requests.last_us > flow->replies.last_us) return true;
  const uint32_t silence_us = Since(visit, flow->replies.last_us);
  if (silence_us >= kLongestAnswerPauseUs) return false;
  if (MayOverlap(flow, socket) || flow->answer_goes_on || HasLength(flow->replies.bytes, kHttpContinue))
    return true;
  const struct Listener key = *socket;  // as with COPY
  const struct Answers* known = bpf_map_lookup_elem(&answers, &key);
  if (!known) return true;
  const uint64_t bit = SizeBit(flow->replies.bytes);
  if (flow->past_first_request) return !AreWhole(&known->later, bit);
  if (AreWhole(&known->first, bit)) return false;
  return silence_us < kFirstAnswerPauseUs || (known->first.went_on & bit) || !AreWhole(&known->later, bit);
}

RIPPLE_INLINE struct Answers* AnswersOf(const struct Visit* visit) {
  static const struct Answers none;
  const struct Listener socket = ServerSocket(visit);
  if (!bpf_map_lookup_elem(&answers, &socket)) bpf_map_update_elem(&answers, &socket, &none, BPF_NOEXIST);
  return bpf_map_lookup_elem(&answers, &socket);
}

// Notes what followed a message of the server's.
__noinline int LearnAnswer(const struct Visit* visit, const struct Flow* flow, uint32_t bytes) {
  if (!visit || !flow || !control.holds_calls) return 0;
  struct Answers* known = AnswersOf(visit);
  if (!known) return 0;
  struct AnswerSizes* sizes = flow->past_first_request ? &known->later : &known->first;
  uint64_t* bits = visit->from_client ? &sizes->ended : &sizes->went_on;
  const uint64_t bit = SizeBit(bytes);
  if (!(*bits & bit)) __sync_fetch_and_or(bits, bit);
  return 0;
}

// For the start of a message.
RIPPLE_INLINE bool SpeaksAgain(const struct Visit* visit, const struct Flow* flow) {
  const struct Stream* other = visit->from_client ? &flow->replies : &flow->requests;
  return !visit->first && Since(visit, other->last_us) > visit->silence_us;
}

// For a client's message that follows its last with no answer between them.
__noinline int HearSecondPart(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  if (visit->bytes == visit->previous_bytes || visit->silence_us >= kLatestBodyUs) {
    flow->has_overlapped = true;
    return 0;
  }
  const uint64_t bit = flow->past_first_request ? SizeBit(visit->previous_bytes) : kOpeningHead;
  if (!(flow->heads & bit)) flow->heads_since_us = visit->now_us;
  flow->heads |= bit;
  return 0;
}

// For a new request on a connection that has had such messages.
__noinline int LearnHeads(const struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow || !control.holds_calls || flow->has_overlapped || flow->instance == 0) return 0;
  const uint32_t waited_us = Since(visit, flow->heads_since_us);
  if (waited_us / kHeadProofInRequests < flow->longest_request_us && waited_us < kLongestAnswerPauseUs)
    return 0;
  struct Answers* known = AnswersOf(visit);
  if (known && (flow->heads & ~known->heads)) __sync_fetch_and_or(&known->heads, flow->heads);
  return 0;
}

// For a server's second message in a row on such a connection. It is the rest of the first, if it is prompt
// and the first has the size of no whole answer. Only a host that holds calls knows those sizes.
__noinline int HearSecondAnswer(const struct Visit* visit, struct Flow* flow, bool lasts) {
  if (!visit || !flow) return 0;
  if (!control.holds_calls) flow->heads_since_us = visit->now_us;
  struct Answers* known = control.holds_calls || lasts ? AnswersOf(visit) : 0;
  if (known && (lasts || (known->later.ended & SizeBit(visit->previous_bytes)))) known->answers_both = true;
  return 0;
}

// For the start of a client's message, after the budget has counted it. Any other than the budget counts may
// go on with the last request, and is exposed if that was.
__noinline int HearClient(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  const bool again = SpeaksAgain(visit, flow);
  if (again && visit->previous_bytes < kBulkBytes && !MayBeTlsTurn(visit->previous_bytes) &&
      !IsInTls(visit->bytes, kTlsAlert)) {
    HearSecondPart(visit, flow);
  }
  const bool begins = flow->instance != 0 ? visit->earned.requests != 0
                                          : Since(visit, flow->replies.last_us) >= LongestRequestUs(0);
  if (!visit->first && (again || !begins)) return 0;
  if (!visit->first) LearnAnswer(visit, flow, flow->replies.bytes);
  flow->past_first_request = !visit->first;
  flow->answer_goes_on = false;
  const struct Nest* nest = NestOf(flow->instance);
  if (flow->heads != 0) LearnHeads(visit, flow);
  const struct Listener socket = ServerSocket(visit);
  if (!nest || MayOverlap(flow, &socket)) return 0;
  Uncount(flow);
  // On a connection that is older than its state, this may be the middle of a request that has been held.
  flow->ticket.round =
      visit->first && flow->start_ns == 0 ? ExposedRound(&nest->serving) : nest->serving.round;
  return 0;
}

// For the start of a server's message. A goodbye is no part of an answer.
RIPPLE_INLINE void HearServer(const struct Visit* visit, struct Flow* flow) {
  if (!SpeaksAgain(visit, flow) || IsInTls(visit->bytes, kTlsAlert)) return;
  const bool lasts = Since(visit, flow->replies.turn_us) >= LongestRequestUs(0);
  if (flow->heads != 0 && (lasts || flow->past_first_request)) HearSecondAnswer(visit, flow, lasts);
  if (lasts || !flow->past_first_request) LearnAnswer(visit, flow, visit->previous_bytes);
  flow->answer_goes_on |= lasts;
}

// For each new payload of a connection that is served here. Only a host that holds calls keeps the count.
__noinline int FollowOpenRequest(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  flow->has_overlapped |= flow->http2;
  if (StartsMessage(visit) && visit->from_client) HearClient(visit, flow);
  if (flow->requests.last_us == 0) return 0;
  if (StartsMessage(visit) && !visit->from_client) HearServer(visit, flow);
  if (!control.holds_calls) return 0;
  const struct Listener socket = ServerSocket(visit);
  const bool open = flow->instance != 0 && (visit->from_client || MayBeOpen(visit, flow, &socket));
  return open ? CountAsOpen(visit, flow) : Uncount(flow);
}
