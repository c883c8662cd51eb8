// A datagram for a connected socket is reported as delivered before the firewall has seen it, and so may be
// one in a batch. This takes that back if the firewall drops it, and so costs nothing while datagrams get
// through.
#pragma once

#include "roles/agent/kernel/bpf/datagrams.h"

// Its key in `arrivals`, or 0 if it is no UDP datagram.
RIPPLE_INLINE uint64_t SenderOf(const struct sk_buff* packet) {
  const unsigned char* head = BPF_CORE_READ(packet, head);
  union {
    struct iphdr v4;
    struct ipv6hdr v6;
  } ip;
  uint16_t port = 0;
  bpf_probe_read_kernel(&ip, sizeof ip, head + BPF_CORE_READ(packet, network_header));
  bpf_probe_read_kernel(&port, sizeof port, head + BPF_CORE_READ(packet, transport_header));
  const bool v4 = ip.v4.version == 4;
  if ((v4 ? ip.v4.protocol : ip.v6.nexthdr) != IPPROTO_UDP) return 0;
  struct WireAddress address = MapV4(ip.v4.saddr);
  if (!v4) __builtin_memcpy(&address, &ip.v6.saddr, sizeof address);
  return HashEnd(flow_seed, &address, bpf_ntohs(port));
}

// It skips every packet of another network namespace.
SEC("tp_btf/kfree_skb") int on_drop(const uint64_t* arguments) {
  if ((uint32_t)arguments[2] != bpf_core_enum_value(enum skb_drop_reason, SKB_DROP_REASON_NETFILTER_DROP))
    return 0;
  const struct sk_buff* packet = (const struct sk_buff*)arguments[0];
  if (BPF_CORE_READ(packet, dev, nd_net.net, net_cookie) != own_network) return 0;
  const uint64_t sender = SenderOf(packet);
  struct Dialed* arrival = bpf_map_lookup_elem(&arrivals, &sender);
  if (!arrival || !IsOnItsWay(arrival->arrived_us)) return 0;
  struct Flow* flow = FlowFrom(sender, &arrival->tuple);
  if (arrival->presumed) {
    arrival->presumed = false;
    struct Event event = {.tuple = arrival->tuple, .side = kSideInbound, .udp = true, .undone = true};
    *(flow ? &flow->reported_span : &arrival->reported_span) = 0;  // so the next datagram is tried
    EmitDelivery(flow, arrival->arrived_us, &event);
    if (flow && flow->connected) return 0;
  }
  // It is no longer on its way, so GRO's lookup for the next one can't pass for its delivery.
  arrival->arrived_us = 0;
  if (flow && IsOnItsWay(flow->requests.last_us)) flow->requests.last_us -= kWayToSocketUs + 1;
  return 0;
}
