// A socket on every address gets nothing that is sent to one at which another socket has its port. A lease is
// of one program, so it doesn't extend to that other socket.
#pragma once

#include "roles/agent/kernel/bpf/roles.h"
#include "roles/agent/kernel/bpf/visit.h"

// Whether the flow has its instance only by a leased wildcard, and goes to such another socket.
__noinline int IsShadowed(struct __sk_buff* skb, const struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow) return true;
  const struct Terms* its_terms = bpf_map_lookup_elem(&terms, COPY(flow->instance));
  struct Listener socket = ServerSocket(visit);
  if (!its_terms || !its_terms->is_leased || bpf_map_lookup_elem(&listeners, &socket)) return false;
  const struct End server = {&socket.address, socket.port};
  const struct End nobody = {server.address, 0};
  const struct sock* sk = FindSocket(skb, nobody, server, visit->udp, visit->hook.container);
  if (!sk) return false;
  __builtin_memset(&socket.address, 0, sizeof socket.address);
  ReadBoundAddress(sk, &socket.address);
  return !bpf_map_lookup_elem(&listeners, &socket);
}
