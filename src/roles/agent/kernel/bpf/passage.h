// Says which ends of a packet's way a hook stands for: one, as a rule; both, on loopback and on a routed
// container's veth; or neither, if the packet is only passing through. So each end deals with a packet once,
// however many watched interfaces it crosses.
#pragma once

#include <linux/if_packet.h>

#include "roles/agent/kernel/bpf/capture.h"
#include "roles/agent/kernel/bpf/line.h"
#include "roles/agent/kernel/bpf/roles.h"
#include "roles/agent/kernel/bpf/translation.h"

enum Passage {
  kLeaves = 1,        // a socket of the host's on egress, or a container's on ingress
  kArrives = 2,       // at a socket of the host's on ingress or loopback, or else a container's
  kBackFromLine = 4,  // the first of those ends has held it
  kMayComeAgain = 8,  // on an interface that is stacked on this one
  kFromGuest = 16,    // it is only passing through, from one of `guest_links`
  kOntoBridge = 32,   // from a container
};

enum { kVlanIdMask = 0xfff };

__noinline uint32_t FindPassage(struct __sk_buff* skb, bool ingress) {
  const bool back = IsFromLine(skb);
  const bool has_left = back && Restore(skb);
  // It is seen again on its VLAN's interface. A tag with only a priority has none.
  if (skb->vlan_present && (skb->vlan_tci & kVlanIdMask) != 0) return 0;
  const uint32_t ifindex = skb->ifindex;
  const struct ContainerLink* container =
      control.has_containers ? bpf_map_lookup_elem(&container_links, &ifindex) : 0;
  const bool hosts_too = !container || container->routed;
  uint32_t passage = back ? kBackFromLine | (has_left ? kLeaves : 0) : 0;

  if (ingress) {
    if (container && !back) passage |= kLeaves;
    if (!hosts_too) return back ? passage : passage | kOntoBridge;
    if (!container && skb->pkt_type == PACKET_OTHERHOST) return passage | kArrives | kMayComeAgain;
    CountArrival(skb);
    return passage | kArrives;
  }
  if (ifindex == kLoopbackIndex) CountArrival(skb);
  if (container || ifindex == kLoopbackIndex) passage |= kArrives;
  if (back) return passage;
  const bool forwarded = skb->ingress_ifindex != 0;
  if (ifindex == kLoopbackIndex || (control.has_containers && (forwarded || container)))
    NoteTranslation(skb, container != 0);
  const uint32_t from = skb->ingress_ifindex;
  if (forwarded && !container && bpf_map_lookup_elem(&guest_links, &from)) return passage | kFromGuest;
  return hosts_too && !forwarded && skb->tc_index != kTagLeft ? passage | kLeaves : passage;
}

// Returns a set of Passage bits. Call it once for each packet at each hook. The commonest need no call, which
// the kernel's guards against speculation make dear.
RIPPLE_INLINE uint32_t PassageOf(struct __sk_buff* skb, bool ingress) {
  if (skb->tc_index != 0 || skb->vlan_present || control.has_containers ||
      (ingress ? skb->pkt_type == PACKET_OTHERHOST
               : skb->ifindex == kLoopbackIndex || skb->ingress_ifindex != 0)) {
    return FindPassage(skb, ingress);
  }
  if (ingress) CountArrival(skb);
  return ingress ? kArrives : kLeaves;
}

// For a packet that a container sends onto a bridge. With br_netfilter it can't be held once it has crossed,
// so a connection to one of the host's own servers has both ends here. TCP knows it again at the bridge.
__noinline int IsForHostsServer(const struct Visit* visit) {
  if (!visit || visit->udp || visit->packet.tcp.syn) return false;
  if (!bpf_map_lookup_elem(&local_addresses, COPY(visit->packet.tuple.server))) return false;
  const struct Flow* flow = FlowAt(KeyAt(visit, false));
  return flow && flow->serves && flow->phase == kFlowEstablished &&
         (visit->bytes != 0 || flow->holding == kHoldingRequest);
}
