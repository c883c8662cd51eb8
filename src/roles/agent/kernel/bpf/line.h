// Moves packets into the delay line and back. docs/agent.md describes the line.
#pragma once

#include <linux/pkt_cls.h>

#include "roles/agent/kernel/bpf/events.h"
#include "roles/agent/kernel/bpf/packet.h"

// Lets the packet go on, through any other filters on the interface. TC_ACT_OK would also wipe its tag.
enum { kPass = TC_ACT_UNSPEC };

// While a packet is away from its path, skb->tc_index says what it is, and its low byte holds the lane.
enum {
  kTagMask = 0xff00,
  kTagPrimer = 0xd000,
  kTagProbe = 0xd100,
  kTagHeld = 0xd200,
  kTagFollower = 0xd300,
};

RIPPLE_INLINE uint32_t TagOf(const struct __sk_buff* skb) { return skb->tc_index & kTagMask; }
RIPPLE_INLINE uint32_t LaneOf(const struct __sk_buff* skb) { return skb->tc_index % kLaneCount; }
RIPPLE_INLINE bool IsFromLine(const struct __sk_buff* skb) {
  return TagOf(skb) == kTagHeld || TagOf(skb) == kTagFollower;
}

// Sends a clone ahead, which puts the class into debt for the length of one hold.
RIPPLE_INLINE bool Prime(struct __sk_buff* skb, uint32_t class_id) {
  skb->priority = class_id;
  skb->tc_index = kTagPrimer;
  return bpf_clone_redirect(skb, line_ifindex, 0) == 0;
}

// The line is an Ethernet device. The kernel strips the header again on the way back to a bare one.
RIPPLE_INLINE bool EnsureEthernetHeader(struct __sk_buff* skb) {
  const uint32_t ifindex = skb->ifindex;
  if (!bpf_map_lookup_elem(&bare_interfaces, &ifindex)) return true;
  if (bpf_skb_change_head(skb, ETH_HLEN, 0) != 0) return false;
  const uint16_t type = skb->protocol;
  bpf_skb_store_bytes(skb, 2 * ETH_ALEN, &type, sizeof type, 0);
  return true;
}

RIPPLE_INLINE int SendBack(struct __sk_buff* skb, const struct LaneRoute* route) {
  return bpf_redirect(route->ifindex, route->ingress ? BPF_F_INGRESS : 0);
}

// Holds the packet in a lane that TrialDecide has claimed.
RIPPLE_INLINE int Hold(struct __sk_buff* skb, struct LineLanes* lanes, uint32_t lane, bool ingress,
                       bool reply) {
  lane %= kLaneCount;
  struct LaneRoute* route = &lanes->routes[lane];
  route->ifindex = skb->ifindex;
  route->priority = skb->priority;
  route->ingress = ingress;
  route->nominal_us = reply ? control.reply_hold.nominal_us : control.start_hold.nominal_us;
  route->primed_ns = lanes->injector.lanes[lane].claimed_at * 1000;
  if (!EnsureEthernetHeader(skb)) {
    __sync_fetch_and_add(&counters.failed_holds, 1);
    return kPass;
  }
  __sync_fetch_and_add(&lanes->injector.lanes[lane].in_flight, 1);
  if (!Prime(skb, (reply ? kFirstReplyClass : kFirstStartClass) + lane)) {
    // The line is down or gone, and would lose the packet.
    __sync_fetch_and_add(&counters.failed_holds, 1);
    route->nominal_us = 0;
    skb->tc_index = kTagFollower | lane;
    return SendBack(skb, route);
  }
  skb->tc_index = kTagHeld | lane;
  return bpf_redirect(line_ifindex, 0);
}

// Queues a later packet behind its connection's held reply, for as long as it could overtake it.
RIPPLE_INLINE int Follow(struct __sk_buff* skb, struct Request* request) {
  struct LineState* state = GetLineState();
  if (!state) return kPass;
  const uint32_t index = request->lane % kLaneCount;
  struct Lane* lane = &state->lanes.injector.lanes[index];
  const struct LaneRoute* route = &state->lanes.routes[index];
  const uint64_t now_us = bpf_ktime_get_ns() / 1000;

  // Under the lock, so that the lane can't go to another request between the check and the count.
  bpf_spin_lock(&state->lock);
  const bool ours =
      lane->claimed_at == request->held_at_us && route->nominal_us != 0 && LaneIsBusy(lane, now_us);
  if (ours) __sync_fetch_and_add(&lane->in_flight, 1);
  bpf_spin_unlock(&state->lock);
  if (!ours) {
    request->state = kRequestSettled;
    return kPass;
  }
  if (route->ifindex != skb->ifindex || !EnsureEthernetHeader(skb)) {
    __sync_fetch_and_add(&lane->in_flight, -1);
    return kPass;
  }
  skb->priority = kFirstReplyClass + index;
  skb->tc_index = kTagFollower | index;
  return bpf_redirect(line_ifindex, 0);
}

RIPPLE_INLINE void EmitRelease(enum EventKind kind, const struct LaneRoute* route) {
  struct Event event = {0};
  event.kind = kind;
  event.time_ns = bpf_ktime_get_ns();
  event.detail = event.time_ns - route->primed_ns;
  event.hold_us = route->nominal_us;
  Emit(&event);
}

// For a packet that is back at the hook which took it.
RIPPLE_INLINE void Restore(struct __sk_buff* skb) {
  struct LineState* state = GetLineState();
  if (!state) return;
  const uint32_t lane = LaneOf(skb);
  if (TagOf(skb) == kTagHeld) EmitRelease(kEventRelease, &state->lanes.routes[lane]);
  skb->priority = state->lanes.routes[lane].priority;
  skb->tc_index = 0;
  __sync_fetch_and_add(&state->lanes.injector.lanes[lane].in_flight, -1);
}
