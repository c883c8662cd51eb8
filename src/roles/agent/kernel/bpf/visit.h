// A packet as one end of its flow sees it.
#pragma once

#include "roles/agent/kernel/bpf/packet.h"

// Where a program is attached.
struct Hook {
  bool ingress;
  bool container;  // this end of the flow is in a container
  bool loopback;
};

enum Payload {
  kPayloadNone,  // or none that is new
  kPayloadGoesOn,
  kPayloadAfterSilence,  // this and the next start a message
  kPayloadTurn,
};

struct Visit {
  struct Packet packet;
  uint64_t key;  // of its flow
  uint64_t now_ns;
  uint64_t now_us;
  uint32_t bytes;  // of payload
  struct Hook hook;
  bool leaving;  // from a socket on this host, and not arriving at one
  bool udp;
  bool from_client;
  bool spared;  // its flow must never be held

  // What the sensor made of it.
  uint8_t payload;
  bool first;       // of the payloads that were seen in its direction
  bool in_stream;   // its direction has had no turn for kStreamUs, or for kLongestAnswerUs
  bool extra_turn;  // as in Event, like the next four
  bool ends_round;
  bool swap;
  bool on_answer;
  uint8_t swap_turn;
  uint32_t name;
  uint32_t silence_us;
  uint32_t previous_bytes;  // of the message before it, in its direction

  bool repeats_tail;  // it ends where the latest payload did
  bool new_write;     // the payload before it, in its direction, ended a write

  bool waits;           // behind a held packet
  bool covered;         // and the budget has paid for that
  uint16_t budget_ppm;  // of the rule behind its trial, or behind the hold that it waits for
  struct Load earned;
  struct Load cost;  // of delaying it
  struct TrialResult trial;
};

RIPPLE_INLINE void ForgetFindings(struct Visit* visit) {
  visit->payload = kPayloadNone;
  visit->in_stream = false;
  visit->waits = false;
  visit->covered = false;
  visit->extra_turn = false;
  visit->ends_round = false;
  visit->swap = false;
  visit->on_answer = false;
  visit->earned.requests = 0;
  visit->trial = TrialRefused(kTrialNotChosen);
}

// The key of the flow's state at the packet's sender, or at its receiver.
RIPPLE_INLINE uint64_t KeyOf(const struct Tuple* sent, bool udp, bool at_sender) {
  const uint64_t sender = HashEnd(flow_seed, &sent->client, sent->client_port);
  const uint64_t receiver = HashEnd(flow_seed, &sent->server, sent->server_port);
  return FlowKey(at_sender ? sender : receiver, at_sender ? receiver : sender, udp);
}

RIPPLE_INLINE uint64_t KeyAt(const struct Visit* visit, bool at_sender) {
  return KeyOf(&visit->packet.tuple, visit->udp, at_sender);
}

RIPPLE_INLINE bool StartsMessage(const struct Visit* visit) { return visit->payload >= kPayloadAfterSilence; }

RIPPLE_INLINE bool IsPush(const struct Visit* visit) {
  return !visit->from_client && visit->in_stream && visit->previous_bytes < kBulkBytes;
}

RIPPLE_INLINE void ReadClock(struct Visit* visit) {
  if (visit->now_ns != 0) return;
  visit->now_ns = bpf_ktime_get_ns();
  visit->now_us = visit->now_ns / 1000;
}

// Saturates at over an hour. Another CPU may have stamped a later time.
RIPPLE_INLINE uint32_t Since(const struct Visit* visit, uint64_t then_us) {
  if (then_us > visit->now_us) return 0;
  return visit->now_us - then_us < UINT32_MAX ? visit->now_us - then_us : UINT32_MAX;
}

enum { kFirstRepliesUs = 2000000 };  // most replies come sooner, and a flow that is older is a lasting one

// For how long no packet has passed unseen. It is negative while some hook has no program yet.
RIPPLE_INLINE int64_t WatchedUs(uint64_t now_us) { return (int64_t)now_us - control.attached_us; }

RIPPLE_INLINE struct WireAddress ClientAddress(const struct Visit* visit) {
  return visit->from_client ? visit->packet.tuple.client : visit->packet.tuple.server;
}

RIPPLE_INLINE struct Listener ServerSocket(const struct Visit* visit) {
  const struct Tuple* sent = &visit->packet.tuple;
  const struct Listener server = {visit->from_client ? sent->server : sent->client,
                                  visit->from_client ? sent->server_port : sent->client_port, visit->udp};
  return server;
}

RIPPLE_INLINE void Describe(const struct Visit* visit, enum EventKind kind, struct Event* event) {
  event->time_ns = visit->now_ns;
  event->tuple = visit->from_client ? visit->packet.tuple : Reversed(&visit->packet.tuple);
  event->kind = kind;
  event->side = visit->leaving == visit->from_client ? kSideOutbound : kSideInbound;
  event->udp = visit->udp;
  event->before_nat = visit->hook.ingress;
  event->name = visit->name;
  event->swap = visit->swap;
  event->swap_turn = visit->swap_turn;
  event->on_answer = visit->on_answer;
  event->odds = visit->trial.odds;
  event->hold_us = visit->trial.hold_us;
  event->marked = visit->trial.outcome == kTrialMarked;
}
