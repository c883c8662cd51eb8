// An exempt host must tell every address from which other hosts get its calls, and its interfaces lack some:
// that of a guest on macvlan, and one that a firewall or a transparent proxy puts on a call. So it notes the
// source of each packet as it leaves. Of those that it only forwards, it notes the ones to which it has given
// a source.
#pragma once

#include "roles/agent/kernel/bpf/translation.h"

DEFINE_HASH(exempt_sources, kMaxExemptSources, struct WireAddress, bool);

__noinline int NoteExemptSource(struct __sk_buff* skb) {
  enum { kSourceTranslated = 0x10 };
  if (skb->ifindex == kLoopbackIndex) return 0;
  if (skb->ingress_ifindex != 0) {
    const unsigned long tracking = TrackingOf(skb);
    const struct nf_conn* entry = EntryIn(tracking);
    if (!entry || IsReply(tracking) || !(BPF_CORE_READ(entry, status) & kSourceTranslated)) return 0;
  }
  struct Packet packet = {0};
  if (!Parse(skb, &packet)) return 0;
  const struct WireAddress source = packet.tuple.client;
  if (!bpf_map_lookup_elem(&local_addresses, &source) && !bpf_map_lookup_elem(&exempt_sources, &source))
    bpf_map_update_elem(&exempt_sources, &source, COPY((bool)true), BPF_ANY);
  return 0;
}
