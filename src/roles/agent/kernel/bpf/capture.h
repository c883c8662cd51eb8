// Gathers the evidence by which roles/agent/kernel/capture_check.h finds traffic that went past the programs.
#pragma once

#include "roles/agent/kernel/bpf/maps.h"
#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/kernel/bpf/translation.h"
#include "roles/agent/kernel/bpf/visit.h"

// An ACK that is further ahead belongs to another connection.
enum { kLargestGapBytes = 1 << 24 };
enum { kMaxGuestAnswers = 1024 };

DEFINE_MAP(capture_counts, BPF_MAP_TYPE_PERCPU_ARRAY, 0, 1, uint32_t, struct CaptureCounts);

// Interfaces behind which there may be programs whose packets the host only forwards.
DEFINE_HASH(guest_links, kMaxInterfaces, uint32_t, bool);
// When one of those last answered at each of the plan's sockets, on the monotonic clock in nanoseconds.
DEFINE_MAP(guest_answers, BPF_MAP_TYPE_LRU_HASH, 0, kMaxGuestAnswers, struct Listener, uint64_t);

// The interfaces of containers that have acknowledged what never passed on its way to them.
DEFINE_MAP(bypassed_links, BPF_MAP_TYPE_LRU_HASH, 0, kMaxInterfaces, uint32_t, bool);

RIPPLE_INLINE struct CaptureCounts* GetCaptureCounts(void) {
  const uint32_t only = 0;
  return bpf_map_lookup_elem(&capture_counts, &only);
}

// For a packet on its way to the host's IP layer.
RIPPLE_INLINE void CountArrival(const struct __sk_buff* skb) {
  if (skb->protocol != bpf_htons(ETH_P_IP) && skb->protocol != bpf_htons(ETH_P_IPV6)) return;
  struct CaptureCounts* counts = GetCaptureCounts();
  if (counts) counts->arrivals += 1;
}

// For a packet that the host is forwarding from a guest link. A masqueraded call is no answer, whatever its
// port.
__noinline int NoteGuestAnswer(struct __sk_buff* skb, const struct Packet* packet) {
  if (!packet || !IsReply(TrackingOf(skb))) return 0;
  const struct Listener socket = {packet->tuple.client, packet->tuple.client_port,
                                  packet->protocol == IPPROTO_UDP};
  const uint64_t now_ns = bpf_ktime_get_ns();
  if (bpf_map_lookup_elem(&listeners, &socket))
    bpf_map_update_elem(&guest_answers, &socket, &now_ns, BPF_ANY);
  return 0;
}

// A FIN counts as one byte.
RIPPLE_INLINE bool IsGap(uint32_t bytes) { return bytes > 1 && bytes <= kLargestGapBytes; }

RIPPLE_INLINE void CountGap(void) {
  struct CaptureCounts* counts = GetCaptureCounts();
  if (counts) counts->gaps += 1;
}

// For a TCP packet that leaves a container. It can't acknowledge a SYN, a SYN-ACK or the first bytes that
// come to it until those have passed, so no race explains such a gap. It looks the flow up for itself, since
// VisitEnd() has no stack to spare.
__noinline int CheckWayIn(struct __sk_buff* skb, const struct Visit* visit) {
  if (!visit || !visit->packet.tcp.ack || visit->packet.tcp.rst) return 0;
  const struct Flow* flow = FlowAt(KeyAt(visit, true));
  bool unseen = visit->packet.tcp.syn && !flow;
  if (flow && !visit->packet.tcp.syn) {
    const struct Stream* own = flow->serves ? &flow->replies : &flow->requests;
    const struct Stream* other = flow->serves ? &flow->requests : &flow->replies;
    const uint32_t gap = bpf_ntohl(visit->packet.tcp.ack_seq) - bpf_ntohl(own->ack);
    unseen = flow->phase == kFlowEstablished ? own->last_us != 0 && other->last_us == 0 && IsGap(gap)
                                             : flow->phase == kFlowSynSeen && !flow->serves;
  }
  if (unseen) bpf_map_update_elem(&bypassed_links, COPY((uint32_t)skb->ifindex), COPY((bool)true), BPF_ANY);
  return 0;
}

// For a packet of an established TCP connection, before its payload is sensed.
RIPPLE_INLINE void CheckAcknowledgement(const struct Visit* visit, struct Flow* flow) {
  const struct tcphdr* tcp = &visit->packet.tcp;
  const struct Stream* own = visit->from_client ? &flow->requests : &flow->replies;
  struct Stream* other = visit->from_client ? &flow->replies : &flow->requests;
  if (!tcp->ack || tcp->rst || tcp->syn || (other->last_us == 0 && own->last_us == 0)) return;
  const uint32_t ack = bpf_ntohl(tcp->ack_seq);
  const uint32_t gap = ack - (other->last_us != 0 ? other->next : bpf_ntohl(own->ack));
  if (!IsGap(gap)) return;
  other->next = ack;
  CountGap();
}
