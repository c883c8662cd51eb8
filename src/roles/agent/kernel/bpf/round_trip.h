// Says whether a packet would come back from the delay line exactly as it left. No other may enter it.
#pragma once

#include <linux/if_packet.h>

#include "roles/agent/kernel/bpf/kernel_types.h"
#include "roles/agent/kernel/bpf/visit.h"

RIPPLE_INLINE bool IsBare(const struct __sk_buff* skb) {
  const uint32_t ifindex = skb->ifindex;
  return bpf_map_lookup_elem(&bare_interfaces, &ifindex) != 0;
}

// What a bridge's firewall, IPsec and others have noted on the packet: a bit for each skb_ext_id.
RIPPLE_INLINE uint8_t ExtensionsOf(const struct sk_buff* packet) {
  return bpf_core_field_exists(packet->active_extensions) ? BPF_CORE_READ(packet, active_extensions) : 0;
}

// A device encrypts it, by a note that is for that device alone.
RIPPLE_INLINE bool AwaitsIpsec(const struct sk_buff* packet) {
  return bpf_core_enum_value_exists(enum skb_ext_id, SKB_EXT_SEC_PATH) &&
         (ExtensionsOf(packet) >> bpf_core_enum_value(enum skb_ext_id, SKB_EXT_SEC_PATH) & 1);
}

// A packet that comes in again loses all this. A bridge with br_netfilter has tracked and translated it
// already, for one, and a tunnel may have left its key in the route.
RIPPLE_INLINE bool HasHistory(struct __sk_buff* skb) {
  const struct sk_buff* packet = KernelPacket(skb);
  const bool tracked = bpf_core_field_exists(packet->_nfct) && BPF_CORE_READ(packet, _nfct) != 0;
  return tracked || ExtensionsOf(packet) != 0 || BPF_CORE_READ(packet, _skb_refdst) != 0 ||
         skb->priority != 0;
}

// Its type is worked out again too, from the device's own address. Bridges and bonds accept others.
RIPPLE_INLINE bool KeepsItsType(struct __sk_buff* skb) {
  if (IsBare(skb)) return skb->pkt_type == PACKET_HOST;
  uint64_t destination = 0;
  uint64_t own = 0;
  if (bpf_skb_load_bytes(skb, 0, &destination, ETH_ALEN) != 0 ||
      bpf_probe_read_kernel(&own, ETH_ALEN, BPF_CORE_READ(KernelPacket(skb), dev, dev_addr)) != 0) {
    return false;
  }
  if (skb->pkt_type == PACKET_BROADCAST || skb->pkt_type == PACKET_MULTICAST) return true;
  return skb->pkt_type == (destination == own ? PACKET_HOST : PACKET_OTHERHOST);
}

// An interface that is moved into a container takes its programs along, and the line is out of their reach.
RIPPLE_INLINE bool IsInOwnNetwork(struct __sk_buff* skb) {
  return BPF_CORE_READ(KernelPacket(skb), dev, nd_net.net, net_cookie) == own_network;
}

__noinline int ComesBackUnchanged(struct __sk_buff* skb, bool ingress) {
  if (!IsInOwnNetwork(skb)) return false;
  return ingress ? !HasHistory(skb) && KeepsItsType(skb) : !AwaitsIpsec(KernelPacket(skb));
}
