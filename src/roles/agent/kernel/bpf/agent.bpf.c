// The agent's traffic-control programs: which hook does what.
#include "roles/agent/kernel/bpf/injector.h"
#include "roles/agent/kernel/bpf/sensor.h"

RIPPLE_INLINE int OnPacket(struct __sk_buff* skb, enum Side side) {
  struct Packet packet = {0};
  if (IsFromLine(skb)) {
    Restore(skb);
    // A connection ends when its FIN really leaves.
    if (Parse(skb, &packet)) SenseEnd(&packet, side);
    return kPass;
  }
  // A tagged packet is seen again on its VLAN's interface.
  if (skb->vlan_present || !Parse(skb, &packet)) return kPass;

  const bool udp = packet.protocol == IPPROTO_UDP;
  if (side == kSideInbound) {
    if (!udp && !packet.tcp.syn && !packet.tcp.fin && !packet.tcp.rst) {
      SenseHandshake(&packet);
      return kPass;
    }
    if (!bpf_map_lookup_elem(&local_addresses, &packet.tuple.server)) return kPass;
  }
  if (udp) {
    if (record_flows) SenseUdp(&packet, side);
    return kPass;
  }
  if (packet.tcp.syn) {
    return packet.tcp.ack || packet.tcp.rst || packet.tcp.fin ? kPass : OnStart(skb, &packet, side);
  }
  const int verdict = side == kSideInbound ? kPass : OnPossibleReply(skb, &packet);
  if (verdict == kPass) SenseEnd(&packet, side);
  return verdict;
}

// On every watched interface but loopback.
SEC("tc") int on_ingress(struct __sk_buff* skb) { return OnPacket(skb, kSideInbound); }

// On every watched interface. Loopback traffic is seen here only, once for both ends.
SEC("tc") int on_egress(struct __sk_buff* skb) {
  if (skb->ingress_ifindex != 0 && !IsFromLine(skb)) return kPass;  // forwarded for someone else
  return OnPacket(skb, skb->ifindex == kLoopbackIndex ? kSideLocal : kSideOutbound);
}

// Before the line's queue: cuts a primer down to the length that the line charges for.
SEC("tc") int on_line_entry(struct __sk_buff* skb) {
  if (TagOf(skb) == kTagPrimer) {
    // The kernel won't cut into a TCP header, so an IPv6 header has to make room first.
    if (skb->protocol == bpf_htons(ETH_P_IPV6)) bpf_skb_change_proto(skb, bpf_htons(ETH_P_IP), 0);
    return bpf_skb_change_tail(skb, kPrimerBytes, 0) == 0 ? kPass : TC_ACT_SHOT;
  }
  return IsFromLine(skb) || TagOf(skb) == kTagProbe ? kPass : TC_ACT_SHOT;
}

// After the line's queue.
SEC("tc") int on_line_exit(struct __sk_buff* skb) {
  if (TagOf(skb) == kTagProbe) EmitRelease(kEventProbe, &probe_route);
  const struct LineState* state = GetLineState();
  if (!IsFromLine(skb) || !state) return TC_ACT_STOLEN;
  return SendBack(skb, &state->lanes.routes[LaneOf(skb)]);
}

// Never attached. The process runs it on a blank frame, to time the line without holding a request.
SEC("tc") int send_probe(struct __sk_buff* skb) {
  probe_route.primed_ns = bpf_ktime_get_ns();
  probe_route.nominal_us = control.start_hold.nominal_us;
  if (!Prime(skb, kProbeClass)) return TC_ACT_SHOT;
  skb->tc_index = kTagProbe;
  return bpf_clone_redirect(skb, line_ifindex, 0) == 0 ? TC_ACT_OK : TC_ACT_SHOT;
}

char LICENSE[] SEC("license") = "Dual BSD/GPL";
