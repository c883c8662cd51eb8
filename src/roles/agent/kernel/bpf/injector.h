// Counts the requests of planned instances, and picks the messages that may become trials. Each function that
// picks one returns whether RunTrial is due.
#pragma once

#include "roles/agent/kernel/bpf/accounts.h"
#include "roles/agent/kernel/bpf/jumbo.h"
#include "roles/agent/kernel/bpf/line.h"
#include "roles/agent/kernel/bpf/long_replies.h"
#include "roles/agent/kernel/bpf/sensor.h"

enum {
  kOverlapMemoryMessages = 32,
  kLastTurn = 3,  // as in Swap
};

// This draw only spreads the trials, so it needs no secrecy.
RIPPLE_INLINE bool IsChosen(uint32_t share) {
  return share != 0 && bpf_get_prandom_u32() % kTrialChanceScale < share;
}

RIPPLE_INLINE bool FitsHold(const struct Visit* visit, const struct Flow* flow) {
  return visit->packet.plain && visit->packet.ip_bytes != 0 && FitsLine(&visit->packet) &&
         flow->holding == kHoldingNothing;
}

RIPPLE_INLINE bool CanBeHeld(const struct Visit* visit, const struct Flow* flow) {
  return FitsHold(visit, flow) && !flow->was_held;
}

// A swap needs the next reply to be this request's answer.
RIPPLE_INLINE bool SuitsRule(const struct Visit* visit, const struct Flow* flow) {
  return !flow->swaps || (!visit->udp && flow->overlap == 0 && !flow->http2 && flow->open_messages == 1);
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

// Where requests overlap, each write may be one, or the reply to one, however closely it follows the last.
RIPPLE_INLINE bool MayBeAnotherRequest(const struct Visit* visit, const struct Flow* flow) {
  return StartsMessage(visit) || (visit->new_write && flow->overlap > 0);
}

// Whether a client's message only keeps a long transfer going, in either direction.
RIPPLE_INLINE bool IsInBulk(const struct Visit* visit, const struct Flow* flow) {
  if (AcknowledgesDatagrams(visit, flow)) return true;
  if (visit->previous_bytes >= kBulkBytes)
    return visit->payload != kPayloadTurn || flow->replies.bytes <= kFlowControlBytes;
  return flow->replies.bytes >= kBulkBytes && visit->bytes <= kFlowControlBytes &&
         Since(visit, flow->replies.last_us) < flow->round_trip_us + kClearSilenceUs;
}

// Sets what the visit earns, and what it would cost to delay it.
RIPPLE_INLINE void Price(struct Visit* visit, uint32_t size_class, bool counts, uint32_t messages,
                         uint32_t bytes) {
  visit->cost = (struct Load){counts, messages, bytes, size_class};
  visit->earned = visit->from_client ? visit->cost : (struct Load){counts, 0, 0, size_class};
}

// For a connection's first message, if it was seen to open. The whole of its first request has that one's
// size.
RIPPLE_INLINE void OpenAccounting(const struct Visit* visit, struct Flow* flow, uint32_t bytes) {
  ConnectionOpens(&flow->connection, visit->now_us, flow->longest_request_us);
  flow->opening = true;
  flow->size_class = SizeClassOf(bytes);
}

// It stands alone so that the verifier checks it once.
__noinline int FollowConversation(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  // On a connection that was not counted until now, this may be the middle of a request, or a repeat.
  if (flow->connection.counts_from == 0) {
    ConnectionIsFound(&flow->connection, visit->now_us, flow->longest_request_us);
  } else {
    const uint32_t pause_us = Least(visit->silence_us, Since(visit, flow->replies.last_us));
    ConnectionHears(&flow->connection, visit->now_us, pause_us, flow->longest_request_us);
  }
  return 0;
}

// For the start of any later message of the client's. Returns whether it counts as a request.
RIPPLE_INLINE bool CountsAsRequest(const struct Visit* visit, struct Flow* flow) {
  flow->overlap = flow->open_messages > 0 ? kOverlapMemoryMessages : flow->overlap - (flow->overlap > 0);
  flow->busy = visit->silence_us < kBusyGapUs ? Least(flow->busy + 1, kBusyMessages) : 0;
  FollowConversation(visit, flow);
  flow->was_held = !ConnectionIsRested(&flow->connection, visit->now_us);
  const bool counts = (visit->payload == kPayloadTurn || visit->in_stream) && !IsInBulk(visit, flow) &&
                      ConnectionCounts(&flow->connection, visit->now_us, flow->longest_request_us);
  flow->opening &= !counts;
  if (!flow->opening) flow->size_class = SizeClassOf(visit->bytes);
  return counts;
}

// For each new payload that comes in to an instance.
__noinline int OnRequestPayload(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  const bool another = MayBeAnotherRequest(visit, flow) && !AcknowledgesDatagrams(visit, flow);
  const bool opens = visit->first && flow->start_ns != 0;
  if (opens) OpenAccounting(visit, flow, visit->bytes);
  const bool counts = opens || (StartsMessage(visit) && CountsAsRequest(visit, flow));
  flow->open_messages += another && flow->open_messages < UINT8_MAX;
  Price(visit, flow->size_class, counts, another, visit->bytes);
  const bool clear = visit->payload == kPayloadTurn || visit->in_stream ||
                     (StartsMessage(visit) && visit->silence_us >= kClearSilenceUs);
  const bool holdable = CanBeHeld(visit, flow) && (opens || !IsInBulk(visit, flow));
  const bool chosen = clear && holdable && SuitsRule(visit, flow) && IsChosen(flow->request_share);
  visit->swap = chosen && flow->swaps;
  visit->swap_turn = opens ? 0 : flow->next_turn == 0 ? kLastTurn : flow->next_turn;
  if (StartsMessage(visit)) flow->next_turn = Least(visit->swap_turn + 1, kLastTurn);
  if (chosen || !Defer(visit, flow)) Settle(visit, flow);
  return chosen;
}

// For each new payload that leaves an instance. One packet may answer all messages since the last did, so it
// costs as many. The byte budget is in bytes of requests.
__noinline int OnReplyPayload(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  visit->covered = !MayBeAnotherRequest(visit, flow);
  if (visit->covered) return false;
  const bool push = IsPush(visit);
  if (push) {
    flow->was_held = !ConnectionIsRested(&flow->connection, visit->now_us);
    Price(visit, kPushClass, ConnectionCounts(&flow->connection, visit->now_us, flow->longest_request_us), 1,
          0);
  } else {
    const uint32_t answered = flow->open_messages > 0 ? flow->open_messages : flow->overlap > 0;
    Price(visit, flow->size_class, false, answered,
          answered > 0 ? Least(flow->requests.bytes, kBulkBytes) : 0);
  }
  flow->open_messages = 0;
  const bool chosen = IsChosen(flow->reply_share) && IsClearReply(visit, flow) && CanBeHeld(visit, flow) &&
                      !MayBeLong(visit, flow);
  if (chosen || visit->waits || visit->earned.requests != 0) Settle(visit, flow);
  return chosen;
}

// For a packet that is sent again. Short replies are left out: where they overlap, TCP probes even with a
// prompt client.
__noinline int OnResend(const struct Visit* visit, const struct Flow* flow) {
  enum { kShortReplyBytes = 1024 };
  if (!visit || !flow || !record_messages || flow->instance == 0) return 0;
  if (visit->from_client || flow->replies.bytes <= kShortReplyBytes) return 0;
  struct Balance* client = BalanceOf(visit, flow);
  if (client) CreditNoteResend(&client->credit);
  return 0;
}
