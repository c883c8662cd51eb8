// The agent's traffic-control programs: which hook does what.
#include "roles/agent/kernel/bpf/callers.h"
#include "roles/agent/kernel/bpf/capture.h"
#include "roles/agent/kernel/bpf/exempt_sources.h"
#include "roles/agent/kernel/bpf/failed_connects.h"
#include "roles/agent/kernel/bpf/fast_open.h"
#include "roles/agent/kernel/bpf/firewall_drops.h"
#include "roles/agent/kernel/bpf/flows.h"
#include "roles/agent/kernel/bpf/groups.h"
#include "roles/agent/kernel/bpf/injector.h"
#include "roles/agent/kernel/bpf/jumbo.h"
#include "roles/agent/kernel/bpf/new_callees.h"
#include "roles/agent/kernel/bpf/new_listeners.h"
#include "roles/agent/kernel/bpf/own_pairs.h"
#include "roles/agent/kernel/bpf/passage.h"
#include "roles/agent/kernel/bpf/relayed_calls.h"
#include "roles/agent/kernel/bpf/served_sockets.h"
#include "roles/agent/kernel/bpf/shadowed_sockets.h"
#include "roles/agent/kernel/bpf/swaps.h"
#include "roles/agent/kernel/bpf/sweep.h"
#include "roles/agent/kernel/bpf/unix_calls.h"

__noinline int FollowPlan(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  if (MayShowRedirect(visit, flow)) NoteRedirect(skb, visit, flow);
  const bool greets = flow->greeting && visit->from_client && flow->greeting != GreetingOf(visit);
  const bool calls = !flow->serves && flow->instance != 0 && visit->from_client && StartsMessage(visit);
  if (calls) FollowCallingProcess(skb, flow);
  const bool stale = flow->rules_version != control.rules_version ||
                     (calls && CallerOf(flow) != flow->caller) ||
                     (greets && IsFromNewClient(visit, flow) != flow->spared);
  if (stale) {
    CacheRules(visit, flow);
    FindRelay(visit, flow);
  }
  FollowRelay(visit, flow);
  // A connection keeps its server, and a UDP flow need not.
  if (flow->instance == 0 || !(stale || (visit->udp && visit->from_client))) return 0;
  if (IsShadowed(skb, visit, flow) || IsRedirectedAway(visit, flow)) flow->instance = 0;
  return 0;
}

// A chain of calls has 512 bytes of stack in all, and Linux 6.1 rounds each function's up to 32.
DEFINE_MAP(moment_scratch, BPF_MAP_TYPE_PERCPU_ARRAY, 0, 1, uint32_t, struct Moment);

RIPPLE_INLINE bool CallerAgrees(const struct Visit* visit, const struct Flow* flow,
                                enum CallerQuestion question) {
  return flow->serves || (AreRequestsKnown(visit, flow) && AskCaller(visit, flow, question));
}

RIPPLE_INLINE void TryHold(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  struct Moment* moment = bpf_map_lookup_elem(&moment_scratch, COPY(0U));
  if (!moment || MayShareHold(visit, flow) || !ComesBackUnchanged(skb, visit->hook.ingress) ||
      !PrepareMoment(visit, flow, moment)) {
    return;
  }
  if (!flow->serves) SearchSockets(visit, flow);
  if (!CallerAgrees(visit, flow, kCouldPay)) return;
  RunTrial(visit, flow, moment);
  // Another CPU may have spent the caller's budget meanwhile.
  if (visit->trial.odds != 0 && !CallerAgrees(visit, flow, kPaysTrial))
    visit->trial = TrialRefused(kTrialNoBudget);
  if (visit->swap && visit->trial.outcome == kTrialMarked) FlipSwap(visit, flow, moment);
  if (visit->trial.outcome != kTrialMarked) return;
  NoteNestedHold(visit, flow);
  if (!flow->serves) SearchAgain(flow);
}

RIPPLE_INLINE int OnSyn(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  if (!IsForSocketHere(visit)) return kPass;
  visit->from_client = true;
  visit->name = bpf_ntohl(visit->packet.tcp.seq);
  // A repeated SYN opens no new flow. The process knows it by its sequence number too.
  if (flow && flow->start_ns != 0 && flow->identity == visit->name) return kPass;
  flow = NewFlow(visit, !visit->leaving);
  ReadClock(visit);
  EndTranslation(skb, &visit->packet.tuple, visit->now_ns);
  if (flow) {
    flow->start_ns = visit->now_ns;
    flow->identity = visit->name;
    LearnOwner(skb, visit, flow);
    NoteOwnCall(skb, visit, flow);
    flow->requests.first_bytes = Least(visit->bytes, UINT16_MAX);
    if (!record_messages || visit->bytes != 0) FollowPlan(skb, visit, flow);
  }
  ReportConnection(visit, kEventStart);
  return kPass;
}

// Returns whether a trial is due.
RIPPLE_INLINE bool CountPayload(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  if (visit->from_client) return OnRequestPayload(visit, flow);
  if (StartsMessage(visit) && flow->round_trip_us == 0) LearnRoundTrip(skb, flow);
  return OnReplyPayload(visit, flow);
}

RIPPLE_INLINE void OnPayload(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  ReadClock(visit);
  if (visit->udp && !record_messages && !flow->doubted) ReportUdpFlow(visit, flow);
  SensePayload(visit, flow);
  if (visit->repeats_tail) OnResend(visit, flow);
  if (visit->payload == kPayloadNone) return;
  if (StartsMessage(visit)) LearnOwner(skb, visit, flow);
  if (flow->doubted) {
    ReportDoubted(visit, flow);
    return;
  }
  FollowPlan(skb, visit, flow);
  if (visit->leaving && StartsMessage(visit)) NoteSender(visit, flow);
  if (!visit->from_client && flow->held_period != 0) NoteHeldAnswer(flow);
  // A test finds a held message by its name, so nothing is held where messages are not recorded.
  const bool counted = record_messages && flow->instance != 0 &&
                       !(flow->serves && (ServerIsNew(skb, visit, flow) || ClientIsNewCallee(visit, flow)));
  if (counted) NoteJumbo(skb, visit);
  const bool chosen = counted && CountPayload(skb, visit, flow);
  if (record_messages && flow->serves && !visit->udp) FollowOpenRequest(visit, flow);
  if (chosen && !MayMeetJumbo(skb, visit)) TryHold(skb, visit, flow);
  if (counted && visit->waits && visit->covered && visit->cost.messages != 0)
    visit->covered = AskCaller(visit, flow, kPaysToWait);
  if (flow->swaps && flow->caller != 0 && StartsMessage(visit) && !FollowJoiners(visit, flow))
    flow->owed_us = 0;
  if (flow->owed_us != 0 && StartsMessage(visit) && !visit->on_answer) HoldOwedAnswer(skb, visit, flow);
  if (!visit->from_client && flow->requests.last_us != 0) flow->answered = true;
  if (record_messages && StartsMessage(visit)) ReportMessage(visit, flow);
}

RIPPLE_INLINE void OnFinOrReset(struct Visit* visit, struct Flow* flow) {
  const struct tcphdr* tcp = &visit->packet.tcp;
  if (flow->instance != 0 && tcp->fin && !visit->from_client) NoteClosing(visit, flow);
  // A client that has shut its end may still wait for the answer.
  if (flow->ticket_from != 0 && (tcp->rst || !visit->from_client)) Uncount(flow);
  flow->fins |= tcp->rst ? kClientFin | kServerFin : visit->from_client ? kClientFin : kServerFin;
  // A refused SYN may be sent again, and must then be known.
  if (flow->fins == (kClientFin | kServerFin) && flow->phase == kFlowEstablished &&
      flow->holding == kHoldingNothing) {
    DeleteFlow(visit->key);
  }
}

RIPPLE_INLINE bool MayWait(const struct Visit* visit) {
  return !visit->waits || visit->covered || visit->payload == kPayloadNone;
}

// Asks for all of its cache lines at once, so that their misses overlap.
RIPPLE_INLINE void Fetch(const struct Flow* flow) {
  enum { kCacheLine = 64 };
#pragma unroll
  for (int at = sizeof *flow - 1; at >= 0; at -= kCacheLine) (void)((const volatile char*)flow)[at];
}

// Deals with the packet for one end of its flow.
__noinline int VisitEnd(struct __sk_buff* skb, struct Visit* visit) {
  if (!visit) return kPass;
  const struct tcphdr* tcp = &visit->packet.tcp;
  const bool ends = tcp->fin || tcp->rst;
  visit->key = KeyAt(visit, visit->leaving);
  struct Flow* flow = FlowAt(visit->key);
  if (flow) Fetch(flow);
  if (visit->bytes != 0) ReadClock(visit);
  if (tcp->syn && !tcp->ack) return ends ? kPass : OnSyn(skb, visit, flow);

  if (flow && visit->udp) flow = CheckUdpFlow(skb, visit, flow);
  if (flow) {
    visit->from_client = flow->serves != visit->leaving;
    const uint32_t in_syn = BytesTakenWithSyn(visit, flow);
    if (in_syn != 0 && OnRequestInSyn(visit, flow, in_syn)) EarnRequestInSyn(visit, flow);
    if (flow->phase != kFlowEstablished) FollowHandshake(visit, flow);
    if (tcp->syn && visit->leaving) NoteRedirect(skb, visit, flow);
  }
  const bool has_payload = visit->bytes != 0 && !tcp->syn && !tcp->rst;
  if (!flow && visit->leaving && (tcp->syn || has_payload) && LearnAddress(visit) && tcp->syn)
    BeginAtAnswer(visit);
  if (!flow || flow->phase != kFlowEstablished) {
    flow = !ends && (has_payload || LeavesOpenConnection(skb, visit)) ? FindFlow(skb, visit, flow) : 0;
  }
  if (!flow && visit->udp && !visit->leaving && IsForGroup(skb)) OnGroupDatagram(skb, visit);
  if (!flow) return kPass;
  if (visit->udp && has_payload) FollowQuestion(skb, visit, flow);
  if (!visit->udp) CheckAcknowledgement(visit, flow);
  if (!has_payload && !flow->serves) LearnOwner(skb, visit, flow);  // a subscriber sends nothing else

  const bool follows = flow->holding != kHoldingNothing && JoinLane(skb, visit, flow);
  if (has_payload) OnPayload(skb, visit, flow);
  if (flow->answer_stage != kNoAnswerDue && (visit->payload != kPayloadNone || ends))
    FollowAnswer(visit, flow);
  if (has_payload && IsDatagramBeforeNat(visit)) AwaitDelivery(visit, flow);
  const bool held = visit->trial.outcome == kTrialMarked && !visit->on_answer;
  const int verdict = held ? Hold(skb, visit, flow) : follows ? Follow(skb, flow, MayWait(visit)) : kPass;
  if (ends) OnFinOrReset(visit, flow);
  return verdict;
}

// For one end. `back` says that it has dealt with the packet already, before holding it.
RIPPLE_INLINE int PassEnd(struct __sk_buff* skb, struct Visit* visit, bool back) {
  const int verdict = back ? kPass : VisitEnd(skb, visit);
  ForgetFindings(visit);
  // A connection ends when its FIN really goes on.
  if (verdict == kPass && (visit->packet.tcp.fin || visit->packet.tcp.rst) && IsForSocketHere(visit)) {
    visit->from_client = true;
    ReportConnection(visit, kEventEnd);
  }
  return verdict;
}

// A packet leaves one socket and arrives at another, and each end may hold it in turn.
RIPPLE_INLINE int OnPacket(struct __sk_buff* skb, bool ingress) {
  if (timed_lanes != 0) EndOverdueHolds(skb);
  if (!ingress && control.is_exempt) NoteExemptSource(skb);
  const uint32_t passage = PassageOf(skb, ingress);
  struct Visit visit = {.hook = {.ingress = ingress, .loopback = !ingress && skb->ifindex == kLoopbackIndex}};
  if (!(passage & (kLeaves | kArrives | kFromGuest)) || !Parse(skb, &visit.packet)) return kPass;
  if (passage & kFromGuest) NoteGuestAnswer(skb, &visit.packet);
  visit.udp = visit.packet.protocol == IPPROTO_UDP;
  if (visit.udp && (passage & kMayComeAgain)) return kPass;  // TCP knows a repeat by its sequence number
  // The line would part it from the tracker's entry, and on loopback it has the tracker still to pass.
  // Only what has crossed a bridge or its like comes in with one.
  if (visit.hook.loopback || (ingress && control.has_masters))
    visit.spared = MatchTranslated(skb, &visit.packet.tuple, ingress);
  if (record_owners && visit.hook.loopback && !visit.udp && IsOfOwnPair(skb, &visit)) return kPass;
  visit.bytes = PayloadBytes(skb, &visit.packet);
  if (passage & kLeaves) {
    visit.leaving = true;
    visit.hook.container = ingress;
    if (ingress && !visit.udp && !(passage & kBackFromLine)) CheckWayIn(skb, &visit);
    const int verdict = PassEnd(skb, &visit, passage & kBackFromLine);
    if (verdict != kPass) return verdict;
    if (!ingress && skb->tc_index == 0) skb->tc_index = kTagLeft;
  }
  if (!(passage & kArrives) && !((passage & kOntoBridge) && IsForHostsServer(&visit))) return kPass;
  visit.leaving = false;
  visit.hook.container = !ingress && !visit.hook.loopback;
  return PassEnd(skb, &visit, (passage & (kBackFromLine | kLeaves)) == kBackFromLine);
}

// On every watched interface but loopback.
SEC("tc") int on_ingress(struct __sk_buff* skb) { return OnPacket(skb, true); }

// On every watched interface. Loopback traffic is seen here only.
SEC("tc") int on_egress(struct __sk_buff* skb) { return OnPacket(skb, false); }

// On the network namespace. It runs after the firewall, and chooses no socket.
SEC("sk_lookup") int on_delivery(struct bpf_sk_lookup* lookup) {
  if (lookup->protocol == IPPROTO_UDP) ReportDelivery(lookup);
  return SK_PASS;
}

// Before a lane's queue: cuts a primer down to the length that the line charges for, and parts a packet from
// its socket.
SEC("tc") int on_line_entry(struct __sk_buff* skb) {
  if (TagOf(skb) == kTagPrimer) {
    // The kernel won't cut into a TCP header, so an IPv6 header has to make room first.
    if (skb->protocol == bpf_htons(ETH_P_IPV6)) bpf_skb_change_proto(skb, bpf_htons(ETH_P_IP), 0);
    return bpf_skb_change_tail(skb, kPrimerBytes, 0) == 0 ? kPass : TC_ACT_SHOT;
  }
  // While a socket owns a queued packet, TCP keeps its later writes back, where they would wait unseen and
  // unpaid. A clone has no socket.
  if (IsFromLine(skb) && skb->sk && bpf_clone_redirect(skb, skb->ifindex, 0) >= 0) return Consume();
  return IsFromLine(skb) || TagOf(skb) == kTagFiller || TagOf(skb) == kTagProbe ? kPass : TC_ACT_SHOT;
}

// After the line's queue.
SEC("tc") int on_line_exit(struct __sk_buff* skb) {
  struct LineState* state = GetLineState();
  if (!state) return Consume();
  const uint32_t lane = DeviceOf(skb);
  struct LaneRoute* route = RouteOf(state, lane);
  if (TagOf(skb) == kTagPrimer) route->open = true;
  if (TagOf(skb) == kTagProbe) {
    EmitRelease(kEventProbe, &probe_route);
  } else if (!IsFromLine(skb) && TagOf(skb) != kTagFiller) {
    return Consume();
  }
  if (route->exit_us == 0) {
    route->exit_us = bpf_ktime_get_ns() / 1000;
    __sync_fetch_and_and(&timed_lanes, ~(1U << lane));
  }
  __sync_fetch_and_add(&route->queued, -1);
  return IsFromLine(skb) ? SendBack(skb, route) : Consume();
}

// Never attached. The process runs it on a blank frame, to time the line without holding a request, and to
// find packets that it has lost.
SEC("tc") int send_probe(struct __sk_buff* skb) {
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) CountIfOverrun(lane);
  probe_route = (struct LaneRoute){.primed_ns = bpf_ktime_get_ns(), .queued = 1, .hold_us = kProbeUs};
  if (!Prime(skb, kProbeLane, &probe_route)) return TC_ACT_SHOT;
  WatchTimer(kProbeLane, probe_route.primed_ns / 1000 + kProbeUs);
  return SendClone(skb, kTagProbe | kProbeLane, lane_ifindexes[kProbeLane]) ? TC_ACT_OK : TC_ACT_SHOT;
}

// Never attached. The process runs it on a blank frame, in case no real packet comes.
SEC("tc") int end_overdue_holds(struct __sk_buff* skb) {
  EndOverdueHolds(skb);
  return TC_ACT_OK;
}

// Never attached. It gives the number of threads that want the caller's CPU. A kernel that lacks the field
// weighs no cgroups, so there a thread's own priority is enough to make it give way.
SEC("raw_tp") int count_runnable(void* context) {
  const struct task_struct* task = bpf_get_current_task_btf();
  return bpf_core_field_exists(task->se.cfs_rq) ? BPF_CORE_READ(task, se.cfs_rq, rq, nr_running) : 1;
}

char LICENSE[] SEC("license") = "Dual BSD/GPL";
