// Keeps the state of each flow that has an end on this host, and reports the starts and ends of connections.
#pragma once

#include "roles/agent/kernel/bpf/accounts.h"
#include "roles/agent/kernel/bpf/capture.h"
#include "roles/agent/kernel/bpf/datagrams.h"
#include "roles/agent/kernel/bpf/events.h"
#include "roles/agent/kernel/bpf/owner.h"
#include "roles/agent/kernel/bpf/translation.h"
#include "roles/agent/kernel/bpf/visit.h"

enum { kMaxOwnerTries = 8 };

const struct Flow blank_flow;
// Addresses from which the host answers though no interface has them, by a local route or a NAT rule.
DEFINE_MAP(other_addresses, BPF_MAP_TYPE_LRU_HASH, 0, kMaxOtherAddresses, struct WireAddress, bool);

// Forwarded packets arrive too.
RIPPLE_INLINE bool IsForSocketHere(const struct Visit* visit) {
  return visit->leaving || visit->hook.container || visit->hook.loopback ||
         bpf_map_lookup_elem(&local_addresses, COPY(visit->packet.tuple.server)) ||
         bpf_map_lookup_elem(&other_addresses, COPY(visit->packet.tuple.server));
}

// For a packet that leaves a flow without state. What came for its address until now has gone unseen.
// Returns whether the address is new.
__noinline int LearnAddress(const struct Visit* visit) {
  if (!visit || visit->hook.container || visit->hook.loopback) return 0;
  const struct WireAddress address = visit->packet.tuple.client;
  if (bpf_map_lookup_elem(&local_addresses, &address) || bpf_map_lookup_elem(&other_addresses, &address))
    return 0;
  const bool yes = true;
  bpf_map_update_elem(&other_addresses, &address, &yes, BPF_ANY);
  if (visit->packet.tcp.syn) CountGap();
  return true;
}

// A connection within the host is reported once, for both ends, as its packets arrive.
__noinline int ReportConnection(struct Visit* visit, enum EventKind kind) {
  if (!visit || (visit->hook.loopback && visit->leaving)) return 0;
  ReadClock(visit);
  struct Event event = {0};
  Describe(visit, kind, &event);
  if (kind == kEventEnd) event.tuple = visit->packet.tuple;
  if (visit->hook.loopback) event.side = kSideLocal;
  Emit(&event);
  return 0;
}

RIPPLE_INLINE struct Flow* NewFlow(struct Visit* visit, bool serves) {
  void* piece = PieceWithFlow(visit->key);
  if (!piece) return 0;
  bpf_map_update_elem(piece, COPY(visit->key), &blank_flow, BPF_ANY);
  struct Flow* flow = bpf_map_lookup_elem(piece, COPY(visit->key));
  if (flow) flow->serves = serves;
  return flow;
}

// For a SYN-ACK whose SYN went unseen. Its connection may have no payload to be found by.
__noinline int BeginAtAnswer(struct Visit* visit) {
  struct Flow* flow = visit ? NewFlow(visit, true) : 0;
  if (!flow) return 0;
  flow->phase = kFlowSynAnswered;
  visit->from_client = false;
  visit->name = bpf_ntohl(visit->packet.tcp.ack_seq) - 1;
  return ReportConnection(visit, kEventStart);
}

RIPPLE_INLINE void Establish(struct Visit* visit, struct Flow* flow) {
  ReadClock(visit);
  flow->phase = kFlowEstablished;
  flow->since_us = visit->now_us;
  if (!visit->udp) ReportConnection(visit, kEventEstablished);
}

// Gives a Role, perhaps with kSocketIsNew.
RIPPLE_INLINE int RoleHere(struct __sk_buff* skb, struct Visit* visit) {
  const bool here = IsForSocketHere(visit);
  if (!here && !MayBeKeptHere(skb, visit)) return kRoleNone;
  const struct Tuple* sent = &visit->packet.tuple;
  if (visit->leaving) return RoleOfSender(skb, sent, visit->udp);
  if (IsDatagramBeforeNat(visit)) EndArrival(visit);
  const int role = RoleOfReceiver(skb, sent, visit->udp, visit->hook.container);
  if (IsDatagramBeforeNat(visit) && (role == kRoleNone || !here))
    NoteArrival(visit, role != kRoleNone, false);
  if (here) return role;
  NoteQuestion(visit, kUdpFlowUs);
  return kRoleNone;
}

// Behind NAT an arriving packet leads to no socket, so a connection that only receives is found by its ACKs.
RIPPLE_INLINE bool LeavesOpenConnection(struct __sk_buff* skb, const struct Visit* visit) {
  const struct bpf_sock* socket = skb->sk;
  return visit->leaving && !visit->udp && socket && socket->state == BPF_TCP_ESTABLISHED;
}

// The census lists the host's sockets, which know their servers by the names before translation.
RIPPLE_INLINE void NoteOwnCall(struct __sk_buff* skb, const struct Visit* visit, const struct Flow* flow) {
  if (visit->leaving && !visit->udp && !visit->hook.container && !flow->serves) NoteTranslation(skb, false);
}

// For a datagram that leaves. A request that the host redirects shows no socket as it arrives.
__noinline int NoteRedirectedServer(struct __sk_buff* skb) {
  const struct sock* sk = IsReply(TrackingOf(skb)) ? BPF_CORE_READ(KernelPacket(skb), sk) : 0;
  if (sk && IsOpenToAll(sk)) NoteUdpServer(sk);
  return 0;
}

// For a packet whose flow is not known to be established. Returns null if no socket here has the flow.
RIPPLE_INLINE struct Flow* FindFlow(struct __sk_buff* skb, struct Visit* visit, struct Flow* opening) {
  const int found = RoleHere(skb, visit);
  const enum Role role = found & ~kSocketIsNew;
  if (role == kRoleNone) return 0;
  struct Flow* flow =
      opening ? opening : NewFlow(visit, role == kRoleEither ? !visit->leaving : role == kRoleServer);
  if (!flow) return 0;
  ReadClock(visit);
  flow->connected = role == kRoleConnected;
  flow->open_to_all = role == kRoleEither;
  if ((role == kRoleEither || role == kRoleConnected) && !IsTranslatedRequest(skb, visit))
    WeighFirstSpeaker(visit, flow, found & kSocketIsNew);
  if (visit->udp && visit->leaving) DoubtOpening(skb, visit, flow);
  visit->from_client = flow->serves != visit->leaving;
  Establish(visit, flow);
  NoteOwnCall(skb, visit, flow);
  if (visit->udp && visit->leaving && role == kRoleServer) NoteRedirectedServer(skb);
  if (visit->udp && visit->from_client) flow->start_ns = visit->now_ns;
  if (visit->udp && visit->leaving) flow->identity = bpf_get_socket_cookie(skb);
  return flow;
}

// Returns the flow of a datagram, given the last between its ports, or null if it begins a new one.
RIPPLE_INLINE struct Flow* CheckUdpFlow(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  if (!GoesOn(skb, visit, flow)) {
    DeleteFlow(visit->key);
    return 0;
  }
  // The first datagram that the programs saw may have been a reply to one that came before them.
  if (flow->by_ports && flow->replies.last_us != 0 && HasPlan() &&
      Since(visit, flow->since_us) >= kFirstRepliesUs) {
    flow->doubted = !IsPlannedServer(visit, flow);
    flow->by_ports = flow->doubted;
  }
  if (flow->serves || !(IsPlannedServer(visit, flow) || (!visit->leaving && IsTranslatedRequest(skb, visit))))
    return flow;
  const bool connected = flow->connected;
  flow = NewFlow(visit, true);
  if (!flow) return 0;
  flow->connected = connected;
  Establish(visit, flow);
  return flow;
}

// For a packet without the SYN flag, or a SYN-ACK. A client that has connected may send its first ACK with a
// reset, as HAProxy's checks do. The reset that ends a half-open scan acknowledges nothing.
RIPPLE_INLINE void FollowHandshake(struct Visit* visit, struct Flow* flow) {
  const struct tcphdr* tcp = &visit->packet.tcp;
  if (!tcp->ack || (tcp->syn && tcp->rst)) return;
  if (tcp->syn && visit->leaving) {
    flow->phase = kFlowSynAnswered;
  } else if (!visit->leaving && (flow->serves ? flow->phase == kFlowSynAnswered && !tcp->syn : tcp->syn)) {
    Establish(visit, flow);
  }
}

__noinline int LearnProcess(struct Flow* flow) {
  if (!flow) return 0;
  const struct task_struct* process = bpf_get_current_task_btf()->group_leader;
  flow->task = (uint64_t)CurrentProcess();
  flow->process = process->tgid;
  flow->parent = process->real_parent->tgid;
  flow->forked = process->self_exec_id == process->real_parent->self_exec_id;
  return 0;
}

RIPPLE_INLINE void LearnOwner(struct __sk_buff* skb, const struct Visit* visit, struct Flow* flow) {
  if (!record_messages || !visit->leaving || flow->owner != 0) return;
  // A server is known from any one of its replies, so a few tries on each flow are enough.
  if (flow->serves && flow->owner_tries == kMaxOwnerTries) return;
  flow->owner_tries += flow->serves;
  flow->owner = OwnerOfSender(skb, &visit->packet.tuple);
  if (flow->owner != 0) LearnProcess(flow);
}

// For a call that may be held. Its connection may have passed from a parent to the child that serves
// requests.
__noinline int FollowCallingProcess(struct __sk_buff* skb, struct Flow* flow) {
  const struct sock* sk = BPF_CORE_READ(KernelPacket(skb), sk);
  struct task_struct* task = bpf_get_current_task_btf();
  return flow && sk && task->tgid != flow->process && HasOpen(task, sk) ? LearnProcess(flow) : 0;
}

RIPPLE_INLINE void LearnRoundTrip(struct __sk_buff* skb, struct Flow* flow) {
  struct bpf_sock* socket = skb->sk;
  if (socket) socket = bpf_sk_fullsock(socket);
  const struct bpf_tcp_sock* tcp = socket ? bpf_tcp_sock(socket) : 0;
  if (tcp && tcp->rtt_min != UINT32_MAX) flow->round_trip_us = tcp->rtt_min;
}

// Where messages are not recorded, a UDP flow is reported once in each span. ConfirmDelivery() does that for
// requests that have the firewall still to pass.
RIPPLE_INLINE void ReportUdpFlow(struct Visit* visit, struct Flow* flow) {
  const bool later =
      visit->hook.loopback ? !visit->from_client : visit->hook.ingress && !visit->leaving && flow->serves;
  if (!later && IsFirstReportInSpan(&flow->reported_span, visit->now_us)) ReportConnection(visit, kEventUdp);
}
