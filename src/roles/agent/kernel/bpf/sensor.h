// Reports the handshakes and ends of TCP connections, and UDP flows. Starts are reported with their trials,
// in injector.h.
#pragma once

#include "roles/agent/kernel/bpf/events.h"
#include "roles/agent/kernel/bpf/packet.h"

enum { kFirstEphemeralPort = 32768 };

RIPPLE_INLINE void ForgetRequest(const struct Tuple* tuple) {
  const struct Request* request = bpf_map_lookup_elem(&requests, tuple);
  if (request && request->state != kRequestReplyHeld) bpf_map_delete_elem(&requests, tuple);
}

// For a packet from another host that neither starts nor ends a connection.
RIPPLE_INLINE void SenseHandshake(const struct Packet* packet) {
  const uint32_t sequence = bpf_ntohl(packet->tcp.seq) - 1;
  if (!record_flows || sequence % kTimedHandshakes != 0 || PayloadBytes(packet) != 0) return;
  const struct Request* request = bpf_map_lookup_elem(&requests, &packet->tuple);
  if (!request || request->state != kRequestAwaitingReply || request->sequence != bpf_htonl(sequence)) return;
  struct Event event = {0};
  event.kind = kEventHandshake;
  event.time_ns = bpf_ktime_get_ns();
  event.tuple = packet->tuple;
  Emit(&event);
}

// Reports every FIN and RST. The process knows which is a connection's first.
RIPPLE_INLINE void SenseEnd(const struct Packet* packet, enum Side side) {
  if (!packet->tcp.fin && !packet->tcp.rst) return;
  // A client whose SYN meets an old connection on the server clears it with a bare RST, and sends the SYN
  // again.
  const bool clearing = packet->tcp.rst && !packet->tcp.ack;
  if (side != kSideOutbound && !clearing) ForgetRequest(&packet->tuple);
  // A refusal may be lost, and the SYN sent again: that request stays known.
  const bool refusal = packet->tcp.rst && packet->tcp.seq == 0;
  const struct Tuple reversed = Reversed(&packet->tuple);
  if (side != kSideInbound && !refusal) ForgetRequest(&reversed);
  if (!record_flows) return;
  struct Event event = {0};
  event.kind = kEventEnd;
  event.time_ns = bpf_ktime_get_ns();
  event.tuple = packet->tuple;
  Emit(&event);
}

// The server is the only end without an ephemeral port or, failing that, the end that was sent to first.
RIPPLE_INLINE bool IsUdpAnswer(const struct Tuple* sent, const struct Tuple* reversed) {
  const bool from_ephemeral = sent->client_port >= kFirstEphemeralPort;
  const bool to_ephemeral = sent->server_port >= kFirstEphemeralPort;
  if (from_ephemeral != to_ephemeral) return to_ephemeral;
  return bpf_map_lookup_elem(&udp_flows, reversed) != 0;
}

RIPPLE_INLINE void SenseUdp(const struct Packet* packet, enum Side side) {
  struct Event event = {0};
  event.kind = kEventUdp;
  event.side = side;
  event.tuple = Reversed(&packet->tuple);
  if (!IsUdpAnswer(&packet->tuple, &event.tuple)) {
    event.tuple = packet->tuple;
  } else if (side != kSideLocal) {
    event.side = side == kSideInbound ? kSideOutbound : kSideInbound;
  }
  event.time_ns = bpf_ktime_get_ns();
  const uint64_t span = TimeAt(event.time_ns).wall / span_us;
  const uint64_t* reported = bpf_map_lookup_elem(&udp_flows, &event.tuple);
  if (reported && *reported == span) return;
  bpf_map_update_elem(&udp_flows, &event.tuple, &span, BPF_ANY);
  Emit(&event);
}
