// Another program may take an instance's port faster than the agent's process notices that the last has left.
// That process learns who it is from its first answer. Until then a new socket neither earns nor is held.
#pragma once

#include "roles/agent/kernel/bpf/redirects.h"
#include "roles/agent/kernel/bpf/roles.h"
#include "roles/agent/kernel/bpf/visit.h"

enum {
  kListenerDoubtUs = 2000000,  // after its first answer. An agent that stalls for longer loses its permit
  // Some servers never answer. After this long the agent's process knows that the last one has left.
  kSilentListenerDoubtUs = 30000000,
  // A redirect may lead to several sockets in turn. One that comes back this soon is not new.
  kListenersTurnUs = 10000000,
};

struct Occupancy {
  uint64_t inode;     // of the socket, plus that of the one to which it is redirected
  uint64_t since_us;  // the start of the first flow that found it
  uint64_t doubted_until_us;
};
DEFINE_MAP(occupancies, BPF_MAP_TYPE_LRU_HASH, 0, kMaxListeners, struct Listener, struct Occupancy);
// By Occupancy::inode, when another took its place.
DEFINE_MAP(past_occupants, BPF_MAP_TYPE_LRU_HASH, 0, kMaxListeners, uint64_t, uint64_t);
uint64_t last_listener_doubt_ends_us;

// For a request. Gives 0 if no socket listens there. None comes from port 0, so this finds no connection's
// socket, and always the same of several that share a port. One that joins those makes the port's socket new
// too.
__noinline uint64_t ListeningInode(struct __sk_buff* skb, const struct Visit* visit, bool redirected) {
  if (!visit) return 0;
  const struct Listener dialed = ServerSocket(visit);
  const struct Listener* socket = redirected ? bpf_map_lookup_elem(&redirects, &dialed) : &dialed;
  if (!socket) return 0;
  const struct End server = {&socket->address, socket->port};
  const struct End nobody = {server.address, 0};
  const struct sock* sk = FindSocket(skb, nobody, server, visit->udp, visit->hook.container);
  if (!sk) return 0;
  // Some UDP servers add a socket for each client.
  const uint64_t sharers = visit->udp ? 0 : BPF_CORE_READ(sk, sk_reuseport_cb, num_socks);
  return BPF_CORE_READ(sk, sk_socket, file, f_inode, i_ino) + (sharers << 32);
}

// `inode` is 0 if it is unknown. Returns whether the socket is in doubt.
__noinline int FollowOccupancy(const struct Visit* visit, const struct Flow* flow, uint64_t inode) {
  if (!visit || !flow) return true;
  const struct Listener socket = ServerSocket(visit);
  struct Occupancy* known = bpf_map_lookup_elem(&occupancies, &socket);
  if (inode != 0 && known && known->inode != inode) {
    bpf_map_update_elem(&past_occupants, &known->inode, COPY(visit->now_us), BPF_ANY);
    const uint64_t* left_us = bpf_map_lookup_elem(&past_occupants, COPY(inode));
    if (left_us && Since(visit, *left_us) < kListenersTurnUs) known->inode = inode;
  }
  if (inode != 0 && (!known || known->inode != inode)) {
    const uint64_t until_us = visit->now_us + kSilentListenerDoubtUs;
    const struct Occupancy found = {inode, flow->since_us, known ? until_us : 0};
    bpf_map_update_elem(&occupancies, &socket, &found, BPF_ANY);
    return found.doubted_until_us != 0;
  }
  if (!known) return false;
  if (known->doubted_until_us > visit->now_us + kListenerDoubtUs && !visit->from_client &&
      (visit->udp || flow->since_us >= known->since_us))
    known->doubted_until_us = last_listener_doubt_ends_us = visit->now_us + kListenerDoubtUs;
  return visit->now_us < known->doubted_until_us;
}

// For each payload of a flow that an instance serves. A connection keeps its server, and a UDP flow need not.
RIPPLE_INLINE bool ServerIsNew(struct __sk_buff* skb, const struct Visit* visit, const struct Flow* flow) {
  if (!record_messages || (!visit->udp && flow->answered && visit->now_us >= last_listener_doubt_ends_us))
    return false;
  const bool finds_server = visit->from_client && (visit->udp || visit->first);
  return FollowOccupancy(
      visit, flow, finds_server ? ListeningInode(skb, visit, false) + ListeningInode(skb, visit, true) : 0);
}
