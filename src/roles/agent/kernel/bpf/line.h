// Moves packets into the delay line and back. docs/agent.md describes the line.
#pragma once

#include <linux/pkt_cls.h>

#include "roles/agent/kernel/bpf/events.h"
#include "roles/agent/kernel/bpf/visit.h"

// Lets the packet go on, through any other filters on the interface. TC_ACT_OK would also wipe its tag.
enum { kPass = TC_ACT_UNSPEC };

// While a packet is away from its path, skb->tc_index says what it is, and its low byte holds the lane.
enum {
  kTagMask = 0xff00,
  kTagPrimer = 0xd000,
  kTagProbe = 0xd100,
  kTagHeld = 0xd200,
  kTagFollower = 0xd300,
  // On its path again. Lower interfaces and tunnels would otherwise take it for another packet.
  kTagLeft = 0xd400,
};

// Later packets follow a held one through its lane for this long, and for as long as any is still in it.
enum { kFollowUs = kHoldLimitUs };

RIPPLE_INLINE uint32_t TagOf(const struct __sk_buff* skb) { return skb->tc_index & kTagMask; }
RIPPLE_INLINE uint32_t LaneOf(const struct __sk_buff* skb) { return skb->tc_index % kLaneCount; }
RIPPLE_INLINE bool IsFromLine(const struct __sk_buff* skb) {
  return TagOf(skb) == kTagHeld || TagOf(skb) == kTagFollower;
}

// The line would take a shorter frame for a primer. Only a tiny datagram makes one.
RIPPLE_INLINE bool FitsLine(const struct Packet* packet) {
  return packet->ip_bytes == 0 || packet->ip_bytes + ETH_HLEN >= kShortestPacketBytes;
}

// Sends a clone ahead, which puts the class into debt for the length of one hold.
RIPPLE_INLINE bool Prime(struct __sk_buff* skb, uint32_t class_id) {
  skb->priority = class_id;
  skb->tc_index = kTagPrimer;
  return bpf_clone_redirect(skb, line_ifindex, 0) == 0;
}

RIPPLE_INLINE bool IsBare(const struct __sk_buff* skb) {
  const uint32_t ifindex = skb->ifindex;
  return bpf_map_lookup_elem(&bare_interfaces, &ifindex) != 0;
}

// The line is an Ethernet device. The kernel strips the header again on the way back to a bare one.
RIPPLE_INLINE bool EnsureEthernetHeader(struct __sk_buff* skb) {
  if (!IsBare(skb)) return true;
  if (bpf_skb_change_head(skb, ETH_HLEN, 0) != 0) return false;
  const uint16_t type = skb->protocol;
  bpf_skb_store_bytes(skb, 2 * ETH_ALEN, &type, sizeof type, 0);
  return true;
}

RIPPLE_INLINE int SendBack(struct __sk_buff* skb, const struct LaneRoute* route) {
  return bpf_redirect(route->ifindex, route->ingress ? BPF_F_INGRESS : 0);
}

// Holds the packet in the lane that its trial has claimed.
__noinline int Hold(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  struct LineState* line = GetLineState();
  if (!visit || !flow || !line) return kPass;
  const uint32_t lane = visit->trial.lane % kLaneCount;
  struct LaneRoute* route = &line->routes[lane];
  *route = (struct LaneRoute){.primed_ns = visit->now_ns,
                              .ifindex = skb->ifindex,
                              .priority = skb->priority,
                              .hold_us = visit->trial.hold_us,
                              .ingress = visit->hook.ingress,
                              .leaving = visit->leaving};
  if (!EnsureEthernetHeader(skb)) {
    __sync_fetch_and_add(&counters.failed_holds, 1);
    return kPass;
  }
  __sync_fetch_and_add(&line->injector.lanes[lane].in_flight, 1);
  if (!Prime(skb, LaneClass(lane, visit->trial.hold_us))) {
    // The line is down or gone, and would lose the packet.
    __sync_fetch_and_add(&counters.failed_holds, 1);
    skb->tc_index = kTagFollower | lane;
    return SendBack(skb, route);
  }
  flow->lane = lane;
  flow->hold_us = visit->trial.hold_us;
  flow->held_at_us = visit->now_us;
  flow->holding = visit->from_client ? kHoldingRequest : kHoldingReply;
  skb->tc_index = kTagHeld | lane;
  return bpf_redirect(line_ifindex, 0);
}

// Packets from the line may go on through a queue of the CPU that released them. Until that has had time to
// empty, a packet on another CPU could overtake them.
RIPPLE_INLINE bool NeedsPause(const struct Visit* visit, const struct LaneRoute* route) {
  return route->exit_us > route->paused_us && Since(visit, route->exit_us) < kPauseUs &&
         route->exit_cpu != bpf_get_smp_processor_id();
}

// Whether this packet acknowledges all that has gone the held one's way. Nothing is then left to overtake,
// and a pause would only delay the next request, which the budget has not covered.
RIPPLE_INLINE bool ShowsDelivery(const struct Visit* visit, const struct Flow* flow) {
  const bool request_held = flow->holding == kHoldingRequest;
  const struct Stream* held = request_held ? &flow->requests : &flow->replies;
  return !visit->udp && visit->from_client != request_held && visit->packet.tcp.ack && held->last_us != 0 &&
         bpf_ntohl(visit->packet.tcp.ack_seq) == held->next;
}

// For each packet of a flow that is holding. Returns whether it could overtake the held one, and must follow
// it. If so, it has a place in the lane.
__noinline int JoinLane(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  struct LineState* line = GetLineState();
  if (!visit || !flow || !line) return false;
  const uint32_t index = flow->lane % kLaneCount;
  volatile struct Lane* lane = &line->injector.lanes[index];
  struct LaneRoute* route = &line->routes[index];
  ReadClock(visit);
  const uint32_t age_us = Since(visit, flow->held_at_us);
  if (lane->claimed_at != flow->held_at_us || age_us >= (lane->in_flight > 0 ? kLaneAbandonUs : kFollowUs) ||
      (lane->in_flight == 0 && ShowsDelivery(visit, flow))) {
    flow->holding = kHoldingNothing;
    return false;
  }
  if (visit->from_client != (flow->holding == kHoldingRequest) || route->ifindex != skb->ifindex ||
      !FitsLine(&visit->packet)) {
    return false;
  }
  __sync_fetch_and_add(&lane->in_flight, 1);
  // The lane may have gone to another flow since the check.
  if (lane->claimed_at != flow->held_at_us || !EnsureEthernetHeader(skb)) {
    __sync_fetch_and_add(&lane->in_flight, -1);
    return false;
  }
  if (age_us < kFollowUs && NeedsPause(visit, route) && Prime(skb, kFirstPauseClass + index)) {
    route->paused_us = visit->now_us;
  }
  visit->waits = route->exit_us <= route->paused_us;
  skb->priority = route->paused_us != 0 ? kFirstPauseClass + index : LaneClass(index, route->hold_us);
  skb->tc_index = kTagFollower | index;
  return true;
}

__noinline int EmitRelease(enum EventKind kind, struct LaneRoute* route) {
  if (!route) return 0;
  struct Event event = {.time_ns = route->primed_ns, .hold_us = route->hold_us, .kind = kind};
  event.detail = (bpf_ktime_get_ns() - route->primed_ns) / 1000;
  Emit(&event);
  return 0;
}

// For a packet that is back at the hook which took it. Returns whether it was taken as it left a socket.
RIPPLE_INLINE bool Restore(struct __sk_buff* skb) {
  struct LineState* line = GetLineState();
  if (!line) return false;
  const uint32_t lane = LaneOf(skb);
  struct LaneRoute* route = &line->routes[lane];
  if (TagOf(skb) == kTagHeld && !route->released) {
    route->released = true;
    EmitRelease(kEventRelease, route);
  }
  skb->priority = route->priority;
  skb->tc_index = 0;
  const bool leaving = route->leaving;
  __sync_fetch_and_add(&line->injector.lanes[lane].in_flight, -1);
  return leaving;
}
