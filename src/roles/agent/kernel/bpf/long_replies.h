// Tells which replies must not be held, because TCP might then resend their last packet.
//
// If a reply outgrows the initial window while it is held, the server's FIN joins the waiting tail. Clients
// acknowledge such a packet late. A reply's length is unknown when its first packet leaves, so it is guessed
// from the instance's earlier replies that opened alike: short headers, say, with a file behind them.
#pragma once

#include "roles/agent/kernel/bpf/packet.h"

enum {
  kLongReplyBytes = 6 * 1024,  // under half of an initial window
  kOpeningClassBytes = 64,
  kClosedAtOnceMs = 100,
  kNanosPerMs = 1000000,
};
static const uint64_t kLongOpeningMemoryNs = 3600ULL * 1000 * kNanosPerMs;

RIPPLE_INLINE struct OpeningKey KeyOfOpening(uint16_t server_port, uint32_t ip_bytes) {
  const struct OpeningKey key = {server_port, ip_bytes / kOpeningClassBytes};
  return key;
}

// For a reply's first packet.
RIPPLE_INLINE bool MayBeLong(const struct Packet* packet, uint64_t now_ns) {
  if (PayloadBytes(packet) > kLongReplyBytes) return true;
  const struct OpeningKey key = KeyOfOpening(packet->tuple.client_port, packet->ip_bytes);
  const uint64_t* seen_ns = bpf_map_lookup_elem(&long_openings, &key);
  return seen_ns && now_ns < *seen_ns + kLongOpeningMemoryNs;
}

RIPPLE_INLINE void NoteOpening(struct Request* request, const struct Packet* packet, uint64_t now_ns) {
  request->opening.sequence = bpf_ntohl(packet->tcp.seq);
  request->opening.ip_bytes = packet->ip_bytes;
  request->opening.after_ms = (now_ns - request->start_ns) / kNanosPerMs;
  request->state = kRequestReplying;
}

// For the server's FIN. A connection that is closed later may have carried many short replies.
RIPPLE_INLINE void NoteClosing(const struct Request* request, const struct Packet* packet) {
  const uint64_t now_ns = bpf_ktime_get_ns();
  const int32_t bytes = bpf_ntohl(packet->tcp.seq) + PayloadBytes(packet) - request->opening.sequence;
  const uint64_t after_ms = (now_ns - request->start_ns) / kNanosPerMs;
  if (bytes <= kLongReplyBytes || after_ms > request->opening.after_ms + kClosedAtOnceMs) return;
  const struct OpeningKey key = KeyOfOpening(packet->tuple.client_port, request->opening.ip_bytes);
  bpf_map_update_elem(&long_openings, &key, &now_ns, BPF_ANY);
}
