// A request shows only the socket that was dialed. Where the host's rules lead it to another, the answers
// tell which. A SYN-ACK is one, so a connection's server is known before its first request.
#pragma once

#include "roles/agent/kernel/bpf/roles.h"
#include "roles/agent/kernel/bpf/visit.h"

// From the socket that is dialed to the one that answered last.
DEFINE_MAP(redirects, BPF_MAP_TYPE_LRU_HASH, 0, kMaxListeners, struct Listener, struct Listener);

// For a SYN-ACK or a reply that leaves a server.
__noinline int NoteRedirect(struct __sk_buff* skb, const struct Visit* visit, struct Flow* flow) {
  const struct sock* sk = BPF_CORE_READ(KernelPacket(skb), sk);
  if (!visit || !flow || !sk || !record_messages || visit->hook.loopback) return 0;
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
  const bool redirected = bound.port != dialed.port || (bits != 0 && difference != 0);
  if (redirected) {
    bpf_map_update_elem(&redirects, &dialed, &bound, BPF_ANY);
  } else if (bpf_map_lookup_elem(&redirects, &dialed)) {
    bpf_map_delete_elem(&redirects, &dialed);
  }
  if (redirected == flow->redirected) return 0;
  flow->redirected = redirected;
  flow->rules_version = control.rules_version - 1;  // so that its instance is found anew
  return 0;
}

// Whether a payload may tell what no SYN-ACK has.
RIPPLE_INLINE bool MayShowRedirect(const struct Visit* visit, const struct Flow* flow) {
  if (visit->from_client || !flow->serves) return false;
  return visit->udp ? flow->instance != 0 || flow->redirected : flow->start_ns == 0 && !flow->answered;
}
