// A socket gets nothing that the host's rules redirect to another. One on every address also gets nothing
// that is sent to one at which another has its port. A lease is of one program, so it extends to neither of
// those.
#pragma once

#include "roles/agent/kernel/bpf/accounts.h"
#include "roles/agent/kernel/bpf/redirects.h"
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

// Whether the flow dialed a leased socket, and is answered by one that the lease lacks. Whatever answers in a
// pod's own network is the pod's.
__noinline int IsRedirectedAway(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return true;
  const bool untold = visit->udp && !flow->answered && !visit->hook.loopback;
  if (!flow->redirected && !untold) return false;
  const struct Terms* its_terms = bpf_map_lookup_elem(&terms, COPY(flow->instance));
  if (!its_terms || !its_terms->is_leased || (its_terms->is_pod && visit->hook.container)) return false;
  struct Listener socket = ServerSocket(visit);
  const struct Listener* bound = bpf_map_lookup_elem(&redirects, &socket);
  if (!bound) return flow->redirected;
  flow->redirected = true;
  socket.port = bound->port;
  const uint32_t* words = bound->address.words;
  if (words[0] | words[1] | words[2] | words[3]) socket.address = bound->address;
  return InstanceAt(socket) != flow->instance;
}
