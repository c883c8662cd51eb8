// With TCP Fast Open a SYN carries the first request. The server may ignore those bytes, or its firewall drop
// them, so they count only when the SYN-ACK acknowledges them. They are never held.
#pragma once

#include "roles/agent/kernel/bpf/injector.h"
#include "roles/agent/kernel/bpf/sensor.h"

RIPPLE_INLINE uint32_t BytesTakenWithSyn(const struct Visit* visit, const struct Flow* flow) {
  const struct tcphdr* tcp = &visit->packet.tcp;
  if (!tcp->syn || !tcp->ack || visit->from_client || flow->phase != kFlowSynSeen) return 0;
  const uint32_t bytes = bpf_ntohl(tcp->ack_seq) - flow->identity - 1;
  return bytes <= flow->requests.first_bytes ? bytes : 0;
}

// For their SYN-ACK, at either end. Returns whether the request earns for an instance.
__noinline int OnRequestInSyn(struct Visit* visit, struct Flow* flow, uint32_t bytes) {
  if (!visit || !flow) return false;
  ReadClock(visit);
  const bool prompt = Since(visit, flow->start_ns / 1000) < kLongestHandshakeUs;
  const uint64_t time_ns = prompt ? flow->start_ns : visit->now_ns;
  struct Stream* stream = &flow->requests;
  stream->last_us = time_ns / 1000;
  stream->turn_us = time_ns / 1000;
  stream->next = flow->identity + 1 + bytes;
  stream->ack = bpf_htonl(bpf_ntohl(visit->packet.tcp.seq) + 1);
  stream->bytes = bytes;
  if (!record_messages) return false;

  struct Event event = {0};
  Describe(visit, kEventRequest, &event);
  event.time_ns = time_ns;
  event.name = flow->identity + 1;
  if (!flow->serves) event.detail = flow->owner;
  event.opens = true;
  Emit(&event);
  flow->round.sure = true;
  flow->extra_turns = kOpeningTurns;
  return flow->instance != 0;
}

__noinline int EarnRequestInSyn(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  OpenAccounting(visit, flow, flow->requests.bytes);
  flow->open_messages = 1;
  visit->earned = visit->cost = (struct Load){1, 1, flow->requests.bytes, flow->size_class};
  return Settle(visit, flow);
}
