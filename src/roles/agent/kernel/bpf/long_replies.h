// Tells which replies must not be held, because TCP might then resend their last packet.
//
// If a reply outgrows the initial window while it is held, the server's FIN joins the waiting tail. Clients
// acknowledge such a packet late. A reply's length is unknown when its first packet leaves, so it is guessed
// from the port's earlier replies that opened alike: short headers, say, with a file behind them.
#pragma once

#include "roles/agent/kernel/bpf/visit.h"

enum {
  kLongReplyBytes = 6 * 1024,  // under half of an initial window
  kOpeningClassBytes = 64,
  kClosedAtOnceUs = 100000,
};
static const uint64_t kLongOpeningMemoryUs = 3600ULL * 1000000;

RIPPLE_INLINE struct OpeningKey KeyOfOpening(const struct Visit* visit, const struct Flow* flow) {
  const struct OpeningKey key = {visit->packet.tuple.client_port,
                                 flow->replies.first_bytes / kOpeningClassBytes};
  return key;
}

RIPPLE_INLINE bool WasSeenLately(const struct Visit* visit, struct OpeningKey key) {
  const uint64_t* seen_us = bpf_map_lookup_elem(&long_openings, &key);
  return seen_us && visit->now_us < *seen_us + kLongOpeningMemoryUs;
}

// For a reply's first packet. A connection that has had replies before is taken to stay open.
RIPPLE_INLINE bool MayBeLong(const struct Visit* visit, const struct Flow* flow) {
  if (visit->udp) return false;
  if (!flow->answered && visit->bytes > kLongReplyBytes) return true;
  return WasSeenLately(visit, KeyOfOpening(visit, flow));
}

// For the server's FIN.
RIPPLE_INLINE void NoteClosing(struct Visit* visit, const struct Flow* flow) {
  if (flow->replies.bytes <= kLongReplyBytes) return;
  ReadClock(visit);
  if (Since(visit, flow->replies.turn_us) > kClosedAtOnceUs) return;
  const struct OpeningKey key = KeyOfOpening(visit, flow);
  bpf_map_update_elem(&long_openings, &key, COPY(visit->now_us), BPF_ANY);
}
