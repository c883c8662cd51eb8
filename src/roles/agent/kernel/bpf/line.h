// Moves packets into the delay line and back. Each lane is a token bucket in front of a short queue. Two
// primers go ahead of a held packet: the first empties the bucket, and the second waits at the head of the
// queue until it is full again. Overfilling the queue pushes that primer out, which ends the hold at once.
#pragma once

#include <linux/pkt_cls.h>

#include "roles/agent/kernel/bpf/events.h"
#include "roles/agent/kernel/bpf/overruns.h"
#include "roles/agent/kernel/bpf/round_trip.h"
#include "roles/agent/kernel/bpf/visit.h"

// Lets the packet go on, through any other filters on the interface. TC_ACT_OK would also wipe its tag.
enum { kPass = TC_ACT_UNSPEC };

// Ends the packet without counting it as dropped, by sending it to no device. A tcx hook ignores
// TC_ACT_STOLEN.
RIPPLE_INLINE int Consume(void) { return bpf_redirect(0, 0); }

// While a packet is away from its path, skb->tc_index says what it is, and its low byte holds the lane.
enum {
  kTagMask = 0xff00,
  kTagPrimer = 0xd000,
  kTagProbe = 0xd100,
  kTagHeld = 0xd200,
  kTagFollower = 0xd300,
  // On its path again. Lower interfaces and tunnels would otherwise take it for another packet.
  kTagLeft = 0xd400,
  kTagFiller = 0xd500,
};

// Later packets follow a held one through its lane while any is still in it, and for this long after it left.
enum { kFollowUs = kShortestHoldUs / 2 };

// For the process's HoldWatchdog. A ring takes at least a page.
struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, 64 << 10);
} hold_notices SEC(".maps");

// A bit for each lane whose hold or probe waits for its timer.
uint32_t timed_lanes __attribute__((aligned(64)));

RIPPLE_INLINE uint32_t TagOf(const struct __sk_buff* skb) { return skb->tc_index & kTagMask; }
RIPPLE_INLINE uint32_t LaneOf(const struct __sk_buff* skb) { return skb->tc_index % kLaneCount; }
RIPPLE_INLINE bool IsFromLine(const struct __sk_buff* skb) {
  return TagOf(skb) == kTagHeld || TagOf(skb) == kTagFollower;
}

// For any packet in the line. A probe has a device of its own.
RIPPLE_INLINE uint32_t DeviceOf(const struct __sk_buff* skb) {
  return !IsFromLine(skb) && (skb->tc_index & ~kTagMask) == kProbeLane ? kProbeLane : LaneOf(skb);
}

RIPPLE_INLINE struct LaneRoute* RouteOf(struct LineState* line, uint32_t lane) {
  return lane != kProbeLane ? &line->routes[IndexBelow(lane, kLaneCount)] : &probe_route;
}

// The line would take a shorter frame for a primer. Only a tiny datagram makes one.
RIPPLE_INLINE bool FitsLine(const struct Packet* packet) {
  return packet->ip_bytes == 0 || packet->ip_bytes + ETH_HLEN >= kShortestPacketBytes;
}

RIPPLE_INLINE bool SendClone(struct __sk_buff* skb, uint32_t tag, uint32_t ifindex) {
  skb->tc_index = tag;
  return bpf_clone_redirect(skb, ifindex, 0) == 0;
}

// The first primer goes straight through. If it doesn't reach the exit's program, nor would a held packet.
RIPPLE_INLINE bool Prime(struct __sk_buff* skb, uint32_t lane, const struct LaneRoute* route) {
  const uint32_t ifindex = lane_ifindexes[lane];
  return SendClone(skb, kTagPrimer | lane, ifindex) && route->open &&
         SendClone(skb, kTagPrimer | lane, ifindex);
}

// For a lane that this CPU has just primed. A probe gets the same care as a hold, so that it meets the same
// delays.
__noinline int WatchTimer(uint32_t lane, uint64_t due_us) {
  __sync_fetch_and_or(&timed_lanes, 1U << lane);
  struct HoldNotice notice = {due_us, bpf_get_smp_processor_id()};
  bpf_ringbuf_output(&hold_notices, &notice, sizeof notice, 0);
  return 0;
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

// Counts one more packet into the lane's queue, unless that could push out anything but a primer.
RIPPLE_INLINE bool TakePlace(struct LaneRoute* route) {
  if (__sync_fetch_and_add(&route->queued, 1) < kLanePackets) return true;
  __sync_fetch_and_add(&route->queued, -1);
  return false;
}

// Ends the lane's hold at once, on this CPU. Copies of the packet fill the queue, and go no further.
RIPPLE_INLINE void Overfill(struct __sk_buff* skb, uint32_t lane, struct LaneRoute* route) {
  for (int i = 0; i < kLanePackets && route->exit_us == 0 && TakePlace(route); ++i) {
    SendClone(skb, kTagFiller | lane, lane_ifindexes[lane]);
  }
}

// Holds the packet in the lane that its trial has claimed.
__noinline int Hold(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  struct LineState* line = GetLineState();
  if (!visit || !flow || !line) return kPass;
  const uint32_t lane = flow->lane % kLaneCount;
  struct LaneRoute* route = &line->routes[lane];
  *route = (struct LaneRoute){.primed_ns = visit->now_ns,
                              .queued = 1,
                              .ifindex = skb->ifindex,
                              .budget_ppm = visit->budget_ppm,
                              .hold_us = visit->trial.hold_us,
                              .ingress = visit->hook.ingress,
                              .leaving = visit->leaving};
  if (!EnsureEthernetHeader(skb)) {
    __sync_fetch_and_add(&counters.failed_holds, 1);
    return kPass;
  }
  __sync_fetch_and_add(&line->injector.lanes[lane].in_flight, 1);
  NoteFirstEntry(line, lane, visit->now_us);
  if (!Prime(skb, lane, route)) {
    // The line is down or gone, or its programs are, and would lose the packet.
    __sync_fetch_and_add(&counters.failed_holds, 1);
    skb->tc_index = kTagFollower | lane;
    return SendBack(skb, route);
  }
  WatchTimer(lane, visit->now_us + visit->trial.hold_us);
  flow->held_at_us = visit->now_us;
  flow->holding = visit->from_client ? kHoldingRequest : kHoldingReply;
  skb->tc_index = kTagHeld | lane;
  return bpf_redirect(lane_ifindexes[lane], 0);
}

// For each packet of a flow that is holding. Returns whether it could overtake the held one, and must follow
// it. If so, it has a place in the lane, and Follow is due.
__noinline int JoinLane(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  struct LineState* line = GetLineState();
  if (!visit || !flow || !line) return false;
  const uint32_t index = flow->lane % kLaneCount;
  volatile struct Lane* lane = &line->injector.lanes[index];
  struct LaneRoute* route = &line->routes[index];
  ReadClock(visit);
  const bool over = lane->in_flight > 0 ? Since(visit, flow->held_at_us) >= kLaneAbandonUs
                                        : Since(visit, route->exit_us) >= kFollowUs;
  if (over || lane->claimed_at != flow->held_at_us) {
    flow->holding = kHoldingNothing;
    return false;
  }
  if (visit->from_client != (flow->holding == kHoldingRequest) || route->ifindex != skb->ifindex ||
      !FitsLine(&visit->packet) || !ComesBackUnchanged(skb, visit->hook.ingress)) {
    return false;
  }
  __sync_fetch_and_add(&lane->in_flight, 1);
  // The queue is full only while another CPU empties it. Overtaking is then better than pushing a packet out.
  if (!TakePlace(route)) {
    __sync_fetch_and_add(&lane->in_flight, -1);
    return false;
  }
  // The lane may have gone to another flow since the check.
  if (lane->claimed_at != flow->held_at_us || !EnsureEthernetHeader(skb)) {
    __sync_fetch_and_add(&route->queued, -1);
    __sync_fetch_and_add(&lane->in_flight, -1);
    return false;
  }
  NoteEntry(&line->waits[index], visit->now_us);
  visit->waits = route->exit_us == 0;
  visit->budget_ppm = route->budget_ppm;
  return true;
}

// Sends the packet into the place that JoinLane found. If it may not wait, fillers take all other places
// first.
__noinline int Follow(struct __sk_buff* skb, const struct Flow* flow, bool may_wait) {
  struct LineState* line = GetLineState();
  if (!flow || !line) return kPass;
  const uint32_t lane = flow->lane % kLaneCount;
  struct LaneRoute* route = &line->routes[lane];
  if (!may_wait) {
    __sync_fetch_and_add(&counters.cut_holds, 1);
    Overfill(skb, lane, route);
  }
  skb->tc_index = kTagFollower | lane;
  return bpf_redirect(lane_ifindexes[lane], 0);
}

RIPPLE_INLINE int64_t CountInFlight(struct LineState* line, uint32_t lane, int64_t more) {
  return __sync_fetch_and_add(&line->injector.lanes[IndexBelow(lane, kLaneCount)].in_flight, more);
}

__noinline int EndIfOverdue(struct __sk_buff* skb, uint32_t index, uint64_t now_ns) {
  struct LineState* line = GetLineState();
  if (!line || index > kProbeLane) return 0;
  struct LaneRoute* route = RouteOf(line, index);
  if (now_ns < route->primed_ns + (uint64_t)(route->hold_us + kOverdueUs) * 1000) return 0;
  // One CPU takes the job. Counting itself in flight keeps the lane from going to another hold meanwhile.
  const bool occupied = index == kProbeLane || CountInFlight(line, index, 1) > 0;
  if ((__sync_fetch_and_and(&timed_lanes, ~(1U << index)) >> index & 1) && occupied)
    Overfill(skb, index, route);
  if (index != kProbeLane) CountInFlight(line, index, -1);
  return 0;
}

// A hold's timer runs on the CPU that made it, and that one may stall. So any packet ends overdue holds.
__noinline int EndOverdueHolds(struct __sk_buff* skb) {
  if (IsFromLine(skb) || skb->len < kShortestPacketBytes || IsBare(skb) || !IsInOwnNetwork(skb)) return 0;
  const uint64_t now_ns = bpf_ktime_get_ns();
  const uint32_t tag = skb->tc_index;
  for (uint32_t index = 0; index <= kProbeLane; ++index) {
    if (timed_lanes >> index & 1) EndIfOverdue(skb, index, now_ns);
  }
  skb->tc_index = tag;
  return 0;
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
  if (TagOf(skb) == kTagHeld && !route->back) {
    EmitRelease(kEventRelease, route);
    route->back = true;
  }
  NoteReturn(lane);
  // The bucket must be full again for the next hold, however late this one has ended.
  line->injector.lanes[lane].free_at = bpf_ktime_get_ns() / 1000 + route->hold_us;
  skb->tc_index = 0;
  const bool leaving = route->leaving;
  __sync_fetch_and_add(&line->injector.lanes[lane].in_flight, -1);
  return leaving;
}
