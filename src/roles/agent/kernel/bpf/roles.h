// Tells a flow's client from its server by their sockets, for flows whose start was not seen.
#pragma once

#include "roles/agent/kernel/bpf/kernel_types.h"
#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/kernel/bpf/packet.h"

enum Role {
  kRoleNone,
  kRoleClient,
  kRoleServer,
  kRoleEither,  // a UDP socket that takes datagrams from anyone. Resolvers and proxies call from such sockets
                // too
  kRoleConnected,  // a connected UDP socket on a chosen port: a client, or a server tied to its client
};

// Added to the last two, for a socket that had been given no datagram before the programs were attached.
enum { kSocketIsNew = 8 };

enum { kDnsPort = 53, kNeverStamped = -1000000000 };

struct UdpServer {
  uint64_t network;
  uint64_t port;
};

// The ports at which a flow has begun.
DEFINE_MAP(udp_servers, BPF_MAP_TYPE_LRU_HASH, 0, kMaxUdpServers, struct UdpServer, bool);
// By address. A socket that gets the address of one of these is new too.
DEFINE_MAP(new_sockets, BPF_MAP_TYPE_LRU_HASH, 0, kMaxUdpServers, uint64_t, bool);
DEFINE_HASH(container_links, kMaxInterfaces, uint32_t, struct ContainerLink);

RIPPLE_INLINE uint64_t NetworkOf(const struct sock* sk) {
  return BPF_CORE_READ(sk, __sk_common.skc_net.net, net_cookie);
}

RIPPLE_INLINE struct UdpServer AsUdpServer(const struct sock* sk) {
  const struct UdpServer server = {NetworkOf(sk), BPF_CORE_READ(sk, __sk_common.skc_num)};
  return server;
}

RIPPLE_INLINE bool IsUdpServer(const struct sock* sk) {
  const struct UdpServer server = AsUdpServer(sk);
  return bpf_map_lookup_elem(&udp_servers, &server) != 0;
}

RIPPLE_INLINE void NoteUdpServer(const struct sock* sk) {
  const struct UdpServer server = AsUdpServer(sk);
  const bool yes = true;
  if (!bpf_map_lookup_elem(&udp_servers, &server)) bpf_map_update_elem(&udp_servers, &server, &yes, BPF_ANY);
}

RIPPLE_INLINE enum Role RoleOfUdp(const struct sock* sk) {
  // It is a bit field on older kernels.
  if (!(BPF_CORE_READ_BITFIELD_PROBED(sk, sk_userlocks) & kBoundToChosenPort)) return kRoleClient;
  return BPF_CORE_READ(sk, __sk_common.skc_dport) ? kRoleConnected : kRoleEither;
}

// The first read from a socket stamps it, unless the socket has asked for timestamps of its own.
RIPPLE_INLINE bool HasNeverReceived(const struct sock* sk) {
  const uint64_t wants_stamps = 1ULL << bpf_core_enum_value(enum sock_flags, SOCK_RCVTSTAMP);
  return BPF_CORE_READ(sk, sk_backlog.rmem_alloc.counter) == 0 &&
         BPF_CORE_READ(sk, sk_stamp) == kNeverStamped &&
         !(BPF_CORE_READ(sk, __sk_common.skc_flags) & wants_stamps) &&
         BPF_CORE_READ_BITFIELD_PROBED(sk, sk_tsflags) == 0;
}

// Gives kSocketIsNew or 0.
RIPPLE_INLINE int Newness(const struct sock* sk) {
  const uint64_t address = (uint64_t)sk;
  if (bpf_map_lookup_elem(&new_sockets, &address)) return kSocketIsNew;
  if (!HasNeverReceived(sk)) return 0;
  const bool yes = true;
  bpf_map_update_elem(&new_sockets, &address, &yes, BPF_ANY);
  return kSocketIsNew;
}

// Whether a UDP socket has a port of its program's choice, and takes datagrams from anyone.
RIPPLE_INLINE bool IsOpenToAll(const struct sock* sk) { return RoleOfUdp(sk) == kRoleEither; }

// An accepted socket is a copy of its listener, and keeps that one's backlog.
RIPPLE_INLINE bool WasAccepted(const struct sock* sk) { return BPF_CORE_READ(sk, sk_max_ack_backlog) != 0; }

// `address` must be all zero, and stays so for a socket that is bound to every address.
RIPPLE_INLINE void ReadBoundAddress(const struct sock* sk, struct WireAddress* address) {
  const uint32_t v4 = BPF_CORE_READ(sk, __sk_common.skc_rcv_saddr);
  if (BPF_CORE_READ(sk, __sk_common.skc_family) == kFamilyV4) {
    if (v4 != 0) *address = MapV4(v4);
  } else if (bpf_core_field_exists(sk->__sk_common.skc_v6_rcv_saddr)) {
    BPF_CORE_READ_INTO(address, sk, __sk_common.skc_v6_rcv_saddr);
  }
}

// One end of a packet.
struct End {
  const struct WireAddress* address;
  uint16_t port;
};

// The socket that would get a packet, or null. It is only safe for BPF_CORE_READ.
RIPPLE_INLINE const struct sock* FindSocket(struct __sk_buff* skb, struct End from, struct End to, bool udp,
                                            bool in_container) {
  const uint32_t ifindex = skb->ifindex;
  const struct ContainerLink* container = in_container ? bpf_map_lookup_elem(&container_links, &ifindex) : 0;
  const uint64_t network = container ? container->network : BPF_F_CURRENT_NETNS;
  struct bpf_sock_tuple key = {0};
  uint32_t bytes = sizeof key.ipv4;
  if (skb->protocol == bpf_htons(ETH_P_IP)) {
    key.ipv4.saddr = from.address->words[3];
    key.ipv4.daddr = to.address->words[3];
    key.ipv4.sport = bpf_htons(from.port);
    key.ipv4.dport = bpf_htons(to.port);
  } else {
    bytes = sizeof key.ipv6;
    __builtin_memcpy(key.ipv6.saddr, from.address, sizeof *from.address);
    __builtin_memcpy(key.ipv6.daddr, to.address, sizeof *to.address);
    key.ipv6.sport = bpf_htons(from.port);
    key.ipv6.dport = bpf_htons(to.port);
  }
  struct bpf_sock* found =
      udp ? bpf_sk_lookup_udp(skb, &key, bytes, network, 0) : bpf_sk_lookup_tcp(skb, &key, bytes, network, 0);
  if (!found) return 0;
  // The verifier allows no arithmetic on `found` itself.
  const struct bpf_sock* copy = found;
  const struct sock* sk = 0;
  bpf_probe_read_kernel(&sk, sizeof sk, &copy);
  bpf_sk_release(found);
  return sk;
}

RIPPLE_INLINE enum Role RoleOfTcp(struct __sk_buff* skb, const struct sock* sk, struct End local,
                                  bool in_container) {
  const uint8_t state = BPF_CORE_READ(sk, __sk_common.skc_state);
  if (state == BPF_TCP_NEW_SYN_RECV) return kRoleServer;
  if (state == BPF_TCP_LISTEN || state == BPF_TCP_TIME_WAIT || state == BPF_TCP_CLOSE) return kRoleNone;
  if (WasAccepted(sk)) return kRoleServer;
  // A listener's backlog can be zero. No connection comes from port 0, so this finds only a listener.
  const struct End nobody = {local.address, 0};
  return FindSocket(skb, nobody, local, false, in_container) ? kRoleServer : kRoleClient;
}

RIPPLE_INLINE bool IsInContainer(struct __sk_buff* skb, const struct sock* sk) {
  return BPF_CORE_READ(sk, __sk_common.skc_net.net) != BPF_CORE_READ(KernelPacket(skb), dev, nd_net.net);
}

// For a packet that leaves a socket of this host or of one of its containers. `sent->client` is the sender.
__noinline int RoleOfSender(struct __sk_buff* skb, const struct Tuple* sent, bool udp) {
  const struct sock* sk = BPF_CORE_READ(KernelPacket(skb), sk);
  if (!sk || !sent) return kRoleNone;
  if (!udp) {
    const struct End local = {&sent->client, sent->client_port};
    return RoleOfTcp(skb, sk, local, IsInContainer(skb, sk));
  }
  const enum Role role = RoleOfUdp(sk);
  if (role == kRoleClient) return role;
  if (role == kRoleConnected) return role | Newness(sk);
  // The request was for a port that the host redirects, so it seemed to be for no socket.
  if (BPF_CORE_READ(sk, __sk_common.skc_num) != sent->client_port) return kRoleServer;
  // A DNS server answers a query that came just before the agent. Until there is a plan, only the ports tell.
  if (sent->client_port == kDnsPort && sent->server_port != kDnsPort) return kRoleServer;
  return kRoleEither | Newness(sk);
}

// For a packet that comes to this host, or that goes into one of its containers. `sent->server` is the
// receiver. Gives kRoleNone if no socket there would take the packet, or only a TCP listener.
__noinline int RoleOfReceiver(struct __sk_buff* skb, const struct Tuple* sent, bool udp, bool in_container) {
  if (!sent) return kRoleNone;
  const struct End remote = {&sent->client, sent->client_port};
  const struct End local = {&sent->server, sent->server_port};
  const struct sock* sk = FindSocket(skb, remote, local, udp, in_container);
  if (!sk) return kRoleNone;
  if (!udp) return RoleOfTcp(skb, sk, local, in_container);
  const enum Role role = RoleOfUdp(sk);
  if (role == kRoleClient) return role;
  if (role == kRoleConnected) return role | Newness(sk);
  NoteUdpServer(sk);
  return kRoleEither | Newness(sk);
}
