// A datagram to a multicast or broadcast address has no flow, and no hook shows whether the firewall lets it
// through. So only its sender and port are reported, once in each span, if a socket here could take it.
#pragma once

#include "roles/agent/kernel/bpf/datagrams.h"

enum { kMaxGroupSenders = 4096 };

// The span of the last report, by the hash of the sender's address and the port that it sent to.
DEFINE_MAP(group_senders, BPF_MAP_TYPE_LRU_HASH, 0, kMaxGroupSenders, uint64_t, uint32_t);

__noinline int IsNewGroupRequest(struct __sk_buff* skb, struct Visit* visit) {
  if (!visit) return false;
  ReadClock(visit);
  const struct Tuple* sent = &visit->packet.tuple;
  const uint64_t key = HashEnd(flow_seed, &sent->client, sent->server_port);
  const uint32_t span = SpanAt(visit->now_us);
  const uint32_t* reported = bpf_map_lookup_elem(&group_senders, &key);
  if (reported && *reported == span) return false;
  const struct End remote = {&sent->client, sent->client_port};
  const struct End local = {&sent->server, sent->server_port};
  const struct sock* sk = FindSocket(skb, remote, local, true, false);
  if (!sk || !IsOpenToAll(sk)) return false;
  bpf_map_update_elem(&group_senders, &key, &span, BPF_ANY);
  return true;
}

// Only this host can tell a subnet's broadcast address from another, so it is given as 255.255.255.255.
__noinline int ReportGroupRequest(const struct Visit* visit, bool broadcast) {
  if (!visit) return 0;
  struct Event event = {.time_ns = visit->now_ns,
                        .tuple = visit->packet.tuple,
                        .kind = kEventUdp,
                        .side = kSideInbound,
                        .udp = true};
  if (broadcast) event.tuple.server = MapV4(UINT32_MAX);
  Emit(&event);
  return 0;
}

// For one that arrives, and has no flow.
RIPPLE_INLINE void OnGroupDatagram(struct __sk_buff* skb, struct Visit* visit) {
  NoteQuestion(visit, kGroupRepliesUs);
  if (!IsDatagramBeforeNat(visit)) return;
  EndArrival(visit);
  if (IsNewGroupRequest(skb, visit))
    ReportGroupRequest(visit, skb->pkt_type == PACKET_BROADCAST && skb->protocol == bpf_htons(ETH_P_IP));
}
