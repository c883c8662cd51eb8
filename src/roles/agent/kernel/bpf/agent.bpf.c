// The agent's traffic-control programs: which hook does what.
#include "roles/agent/kernel/bpf/flows.h"
#include "roles/agent/kernel/bpf/injector.h"

RIPPLE_INLINE void FollowPlan(struct Visit* visit, struct Flow* flow) {
  if (flow->rules_version != control.rules_version) CacheRules(visit, flow);
}

RIPPLE_INLINE int OnSyn(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  if (!IsForSocketHere(visit)) return kPass;
  visit->from_client = true;
  visit->name = bpf_ntohl(visit->packet.tcp.seq);
  // A repeated SYN neither earns nor is held. The process knows it by its sequence number too.
  if (flow && flow->start_ns != 0 && flow->identity == visit->name) return kPass;
  flow = NewFlow(visit, !visit->leaving);
  ReadClock(visit);
  if (flow) {
    flow->start_ns = visit->now_ns;
    flow->identity = visit->name;
    LearnOwner(skb, visit, flow);
    if (!record_messages && flow->serves) {
      FollowPlan(visit, flow);
      if (flow->instance != 0) OnSynAsRequest(visit, flow);
    }
  }
  ReportConnection(visit, kEventStart);
  return visit->trial.outcome == kTrialMarked ? Hold(skb, visit, flow) : kPass;
}

__noinline int OnPayload(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  ReadClock(visit);
  if (visit->udp && !record_messages) ReportUdpFlow(visit, flow);
  SensePayload(visit, flow);
  if (visit->payload == kPayloadNone) return 0;
  LearnOwner(skb, visit, flow);
  FollowPlan(visit, flow);
  const bool answers = !visit->from_client && StartsMessage(visit) && flow->requests.last_us != 0;
  if (flow->instance == 0) {
    // Nothing is counted.
  } else if (!record_messages) {
    if (answers && !flow->answered && !visit->udp) OnFirstReply(visit, flow);
  } else if (visit->from_client) {
    if (flow->serves) OnRequestPayload(visit, flow);
  } else if (StartsMessage(visit)) {
    if (flow->serves && flow->round_trip_us == 0) LearnRoundTrip(skb, flow);
    OnReply(visit, flow);
  }
  if (answers) flow->answered = true;
  if (record_messages ? StartsMessage(visit) : visit->trial.odds != 0) ReportMessage(visit, flow);
  return 0;
}

RIPPLE_INLINE void OnFinOrReset(struct Visit* visit, struct Flow* flow) {
  const struct tcphdr* tcp = &visit->packet.tcp;
  if (flow->instance != 0 && tcp->fin && !visit->from_client) NoteClosing(visit, flow);
  OnClosing(visit, flow);
  flow->fins |= tcp->rst ? kClientFin | kServerFin : visit->from_client ? kClientFin : kServerFin;
  // A refused SYN may be sent again, and must then be known.
  if (flow->fins == (kClientFin | kServerFin) && flow->phase == kFlowEstablished &&
      flow->holding == kHoldingNothing) {
    bpf_map_delete_elem(&flows, &visit->key);
  }
}

// Deals with the packet for one end of its flow.
__noinline int VisitEnd(struct __sk_buff* skb, struct Visit* visit) {
  if (!visit) return kPass;
  const struct tcphdr* tcp = &visit->packet.tcp;
  const bool ends = tcp->fin || tcp->rst;
  visit->key = KeyOf(visit);
  struct Flow* flow = bpf_map_lookup_elem(&flows, &visit->key);
  if (tcp->syn && !tcp->ack) return ends ? kPass : OnSyn(skb, visit, flow);

  if (flow && visit->udp && visit->leaving) flow = CheckUdpSocket(skb, flow);
  if (flow) {
    visit->from_client = flow->serves != visit->leaving;
    if (flow->phase != kFlowEstablished) FollowHandshake(visit, flow);
  }
  const bool has_payload = visit->bytes != 0 && !tcp->syn && !tcp->rst;
  if (!flow || flow->phase != kFlowEstablished) flow = has_payload && !ends ? FindFlow(skb, visit, flow) : 0;
  if (!flow) return kPass;

  const bool follows = flow->holding != kHoldingNothing && JoinLane(skb, visit, flow);
  if (has_payload) OnPayload(skb, visit, flow);
  const int verdict = visit->trial.outcome == kTrialMarked ? Hold(skb, visit, flow)
                      : follows                            ? bpf_redirect(line_ifindex, 0)
                                                           : kPass;
  if (ends) OnFinOrReset(visit, flow);
  return verdict;
}

// A packet on loopback has both its ends here, and each may hold it in turn.
RIPPLE_INLINE int OnPacket(struct __sk_buff* skb, struct Hook hook) {
  const bool returning = IsFromLine(skb);
  const bool has_left = returning && Restore(skb);
  struct Visit visit = {.hook = hook, .leaving = hook.ingress == hook.container};
  // A tagged packet is seen again on its VLAN's interface.
  if (skb->vlan_present || !Parse(skb, &visit.packet)) return kPass;
  visit.udp = visit.packet.protocol == IPPROTO_UDP;
  visit.bytes = PayloadBytes(skb, &visit.packet);

  int verdict = returning ? kPass : VisitEnd(skb, &visit);
  if (hook.loopback && verdict == kPass) {
    visit.leaving = false;
    ForgetFindings(&visit);
    if (!returning || has_left) verdict = VisitEnd(skb, &visit);
  }
  // A connection ends when its FIN really goes on.
  if (verdict == kPass && (visit.packet.tcp.fin || visit.packet.tcp.rst) && IsForSocketHere(&visit)) {
    ForgetFindings(&visit);
    ReportConnection(&visit, kEventEnd);
  }
  return verdict;
}

// On every watched interface but loopback.
SEC("tc") int on_ingress(struct __sk_buff* skb) { return OnPacket(skb, (struct Hook){.ingress = true}); }

// On every watched interface. Loopback traffic is seen here only.
SEC("tc") int on_egress(struct __sk_buff* skb) {
  if (skb->ingress_ifindex != 0 && !IsFromLine(skb)) return kPass;  // forwarded for someone else
  return OnPacket(skb, (struct Hook){.loopback = skb->ifindex == kLoopbackIndex});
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
  return SendBack(skb, &state->routes[LaneOf(skb)]);
}

// Never attached. The process runs it on a blank frame, to time the line without holding a request.
SEC("tc") int send_probe(struct __sk_buff* skb) {
  probe_route.primed_ns = bpf_ktime_get_ns();
  probe_route.hold_us = kProbeUs;
  if (!Prime(skb, kProbeClass)) return TC_ACT_SHOT;
  skb->tc_index = kTagProbe;
  return bpf_clone_redirect(skb, line_ifindex, 0) == 0 ? TC_ACT_OK : TC_ACT_SHOT;
}

char LICENSE[] SEC("license") = "Dual BSD/GPL";
