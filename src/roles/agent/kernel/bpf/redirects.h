// A request shows only the socket that was dialed. Where the host's rules lead it to another, the answers
// tell which. A SYN-ACK is one, so a connection's server is known before its first request.
#pragma once

#include "roles/agent/kernel/bpf/roles.h"
#include "roles/agent/kernel/bpf/visit.h"

// From the socket that is dialed to the one that answered last.
DEFINE_MAP(redirects, BPF_MAP_TYPE_LRU_HASH, 0, kMaxListeners, struct Listener, struct Listener);

// For a SYN-ACK or a datagram that leaves a server.
__noinline int NoteRedirect(struct __sk_buff* skb, const struct Visit* visit) {
  const struct sock* sk = BPF_CORE_READ(KernelPacket(skb), sk);
  if (!visit || !sk || !record_messages || visit->hook.loopback) return 0;
  if (!visit->udp && BPF_CORE_READ(sk, __sk_common.skc_state) == BPF_TCP_NEW_SYN_RECV)
    sk = BPF_CORE_READ(sk, __sk_common.skc_listener);
  const struct Listener dialed = ServerSocket(visit);
  struct Listener bound = {.port = BPF_CORE_READ(sk, __sk_common.skc_num), .udp = visit->udp};
  ReadBoundAddress(sk, &bound.address);
  uint32_t bits = 0;
  uint32_t difference = 0;
  for (int i = 0; i < 4; ++i) {
    bits |= bound.address.words[i];
    difference |= bound.address.words[i] ^ dialed.address.words[i];
  }
  if (bound.port == dialed.port && (bits == 0 || difference == 0)) {
    if (bpf_map_lookup_elem(&redirects, &dialed)) bpf_map_delete_elem(&redirects, &dialed);
  } else {
    bpf_map_update_elem(&redirects, &dialed, &bound, BPF_ANY);
  }
  return 0;
}
