// Reports each connection that a socket gives up before it has opened. No packet need show that: its SYN may
// have got no answer, or may never have left for want of the server's link address.
#pragma once

#include "roles/agent/kernel/bpf/events.h"
#include "roles/agent/kernel/bpf/owner.h"

enum { kMaxConnecting = 16384 };

// The owner of each socket that is connecting. One that is pushed out fails with none.
DEFINE_MAP(connecting, BPF_MAP_TYPE_LRU_HASH, 0, kMaxConnecting, uint64_t, uint32_t);

struct RouteSought {
  struct in6_addr server;
  uint32_t process;
};

// The port for which each IPv6 route was last looked up, until the socket begins to connect or is closed.
DEFINE_MAP(v6_ports, BPF_MAP_TYPE_LRU_HASH, 0, kMaxConnecting, struct RouteSought, uint16_t);

RIPPLE_INLINE struct RouteSought SoughtBy(const struct in6_addr* server) {
  struct RouteSought sought = {.process = bpf_get_current_pid_tgid() >> 32};
  bpf_probe_read_kernel(&sought.server, sizeof sought.server, server);
  return sought;
}

// Returns 0 if there is none.
RIPPLE_INLINE uint16_t TakeV6Port(const struct sock* sk) {
  if (!bpf_core_field_exists(sk->__sk_common.skc_v6_daddr)) return 0;
  if (BPF_CORE_READ(sk, __sk_common.skc_family) != kFamilyV6) return 0;
  const struct RouteSought sought = SoughtBy(&sk->__sk_common.skc_v6_daddr);
  const uint16_t* found = bpf_map_lookup_elem(&v6_ports, &sought);
  if (!found) return 0;
  const uint16_t port = *found;
  bpf_map_delete_elem(&v6_ports, &sought);
  return port;
}

RIPPLE_INLINE void ReadEnds(const struct sock* sk, struct Tuple* ends) {
  ends->client_port = bpf_ntohs(BPF_CORE_READ((const struct inet_sock*)sk, inet_sport));
  ends->server_port = bpf_ntohs(BPF_CORE_READ(sk, __sk_common.skc_dport));
  if (BPF_CORE_READ(sk, __sk_common.skc_family) == kFamilyV4) {
    ends->client = MapV4(BPF_CORE_READ(sk, __sk_common.skc_rcv_saddr));
    ends->server = MapV4(BPF_CORE_READ(sk, __sk_common.skc_daddr));
  } else if (bpf_core_field_exists(sk->__sk_common.skc_v6_daddr)) {
    BPF_CORE_READ_INTO(&ends->client, sk, __sk_common.skc_v6_rcv_saddr);
    BPF_CORE_READ_INTO(&ends->server, sk, __sk_common.skc_v6_daddr);
  }
}

RIPPLE_INLINE bool IsWatchedNetwork(uint64_t network) {
  return network == own_network || bpf_map_lookup_elem(&container_networks, &network);
}

__noinline uint32_t OwnerOfCaller(uint64_t network) { return OwnerOfCurrentProcess(network); }

__noinline int ReportFailure(uint64_t socket) {
  const struct sock* sk = (const struct sock*)socket;
  const uint32_t* owner = bpf_map_lookup_elem(&connecting, &socket);
  struct Event event = {0};
  event.time_ns = bpf_ktime_get_ns();
  event.kind = kEventFailure;
  event.name = BPF_CORE_READ((const struct tcp_sock*)sk, snd_una);
  event.detail = owner ? *owner : 0;
  ReadEnds(sk, &event.tuple);
  Emit(&event);
  return 0;
}

// It skips every socket that is not of this host or its watched containers.
SEC("tp_btf/inet_sock_set_state") int on_socket_state(const uint64_t* arguments) {
  const bool begins = (int)arguments[2] == BPF_TCP_SYN_SENT;
  if (!begins && (int)arguments[1] != BPF_TCP_SYN_SENT) return 0;
  // Read from memory, it is a plain number to the verifier.
  const uint64_t pointer = arguments[0];
  uint64_t socket = 0;
  bpf_probe_read_kernel(&socket, sizeof socket, &pointer);
  const struct sock* sk = (const struct sock*)socket;
  const uint64_t network = NetworkOf(sk);
  if (!IsWatchedNetwork(network)) return 0;
  if (BPF_CORE_READ(sk, sk_protocol) != IPPROTO_TCP) return 0;
  if (begins) {
    // Only as it begins does the socket's own process run.
    TakeV6Port(sk);
    if (record_messages) bpf_map_update_elem(&connecting, &socket, COPY(OwnerOfCaller(network)), BPF_ANY);
    return 0;
  }
  if ((int)arguments[2] == BPF_TCP_CLOSE) ReportFailure(socket);
  bpf_map_delete_elem(&connecting, &socket);
  return 0;
}

// A socket that has no port yet is about to connect. This skips the same networks as the last.
SEC("tp_btf/fib6_table_lookup") int on_v6_lookup(const uint64_t* arguments) {
  const struct flowi6* key = (const struct flowi6*)arguments[3];
  if (key->__fl_common.flowic_proto != IPPROTO_TCP || key->uli.ports.sport != 0) return 0;
  const uint16_t port = bpf_ntohs(key->uli.ports.dport);
  if (port == 0 || !IsWatchedNetwork(((const struct net*)arguments[0])->net_cookie)) return 0;
  const struct RouteSought sought = SoughtBy(&key->daddr);
  bpf_map_update_elem(&v6_ports, &sought, &port, BPF_ANY);
  return 0;
}

// With no route, a socket never changes its state and never gets its server's port. But it keeps the key of
// an IPv4 route's lookup until it is closed. This skips the same sockets as the first.
SEC("tp_btf/tcp_destroy_sock") int on_socket_end(const uint64_t* arguments) {
  const struct sock* sk = (const struct sock*)arguments[0];
  if (sk->__sk_common.skc_daddr != 0) return 0;
  const uint64_t network = NetworkOf(sk);
  if (!IsWatchedNetwork(network)) return 0;
  struct Event event = {0};
  ReadEnds(sk, &event.tuple);
  const struct inet_sock* inet = (const struct inet_sock*)sk;
  const struct WireAddress v4 = MapV4(BPF_CORE_READ(inet, cork.fl.u.ip4.daddr));
  if (event.tuple.server.words[0] == 0 && event.tuple.server.words[2] == v4.words[2]) {
    event.tuple.server = v4;
    event.tuple.server_port = bpf_ntohs(BPF_CORE_READ(inet, cork.fl.u.ip4.uli.ports.dport));
  } else {
    event.tuple.server_port = event.tuple.client_port == 0 ? TakeV6Port(sk) : 0;
  }
  if (event.tuple.server_port == 0) return 0;
  event.time_ns = bpf_ktime_get_ns();
  event.kind = kEventFailure;
  event.name = bpf_get_prandom_u32();
  if (record_messages) event.detail = OwnerOfCaller(network);
  Emit(&event);
  return 0;
}
