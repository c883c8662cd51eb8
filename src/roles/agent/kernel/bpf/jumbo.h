// The kernel won't put an Ethernet header on a packet of over 16 KB, so one from an interface without such
// headers can't enter the line. It would overtake a held packet. So a port that has had one lately gets no
// trial there, in that direction.
#pragma once

#include "roles/agent/kernel/bpf/line.h"
#include "roles/agent/kernel/bpf/long_replies.h"

enum { kJumboBytes = 15000 };

// No real opening is of these two classes.
RIPPLE_INLINE struct OpeningKey KeyOfJumbo(const struct Visit* visit) {
  const struct OpeningKey key = {ServerSocket(visit).port, UINT16_MAX - visit->from_client};
  return key;
}

// For each payload of an instance's flow.
RIPPLE_INLINE void NoteJumbo(const struct __sk_buff* skb, const struct Visit* visit) {
  if (visit->bytes < kJumboBytes || skb->gso_size != 0 || !IsBare(skb)) return;
  const struct OpeningKey key = KeyOfJumbo(visit);
  bpf_map_update_elem(&long_openings, &key, COPY(visit->now_us), BPF_ANY);
}

RIPPLE_INLINE bool MayMeetJumbo(const struct __sk_buff* skb, const struct Visit* visit) {
  return IsBare(skb) && WasSeenLately(visit, KeyOfJumbo(visit));
}
