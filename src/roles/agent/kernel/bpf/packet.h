// Reads a packet's IP and transport headers, whatever link header precedes them.
#pragma once

#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/in6.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/tcp.h>

#include "roles/agent/kernel/bpf/maps.h"

enum {
  kMaxExtensionHeaders = 4,
  kMaxHeaderBytes = 256,
  kV4FragmentOffset = 0x1fff,
  kV4MoreFragments = 0x2000,
  kV6FragmentOffset = 0xfff8,
  kV6FragmentHeaderBytes = 8,
  kUdpHeaderBytes = 8,
};

struct Packet {
  struct Tuple tuple;  // as if the sender were the client
  struct tcphdr tcp;   // only the ports, for UDP; the rest is zero
  uint32_t transport_offset;
  uint32_t ip_bytes;  // 0 in an aggregate of over 64 KiB
  uint16_t ip_id;     // 0 in IPv6
  uint8_t protocol;
  bool plain;  // no IP options, extension headers or fragments
};

RIPPLE_INLINE bool Load(struct __sk_buff* skb, uint32_t offset, void* to, uint32_t bytes) {
  if (bpf_skb_load_bytes_relative(skb, offset, to, bytes, BPF_HDR_START_NET) == 0) return true;
  // Some drivers leave headers outside the linear part.
  bpf_skb_pull_data(skb, skb->len < kMaxHeaderBytes ? skb->len : kMaxHeaderBytes);
  return bpf_skb_load_bytes_relative(skb, offset, to, bytes, BPF_HDR_START_NET) == 0;
}

RIPPLE_INLINE struct WireAddress MapV4(uint32_t address) {
  const struct WireAddress mapped = {{0, 0, bpf_htonl(0xffff), address}};
  return mapped;
}

RIPPLE_INLINE bool ReadV4(const struct iphdr* ip, struct Packet* packet) {
  packet->tuple.client = MapV4(ip->saddr);
  packet->tuple.server = MapV4(ip->daddr);
  packet->protocol = ip->protocol;
  packet->transport_offset = ip->ihl * 4;
  packet->ip_bytes = bpf_ntohs(ip->tot_len);
  packet->ip_id = bpf_ntohs(ip->id);
  packet->plain = ip->ihl * 4 == sizeof *ip && !(ip->frag_off & bpf_htons(kV4MoreFragments));
  return !(ip->frag_off & bpf_htons(kV4FragmentOffset));
}

RIPPLE_INLINE bool ParseV4(struct __sk_buff* skb, struct Packet* packet) {
  struct iphdr ip;
  return Load(skb, 0, &ip, sizeof ip) && ReadV4(&ip, packet);
}

RIPPLE_INLINE bool IsExtensionHeader(uint8_t type) {
  return type == IPPROTO_HOPOPTS || type == IPPROTO_ROUTING || type == IPPROTO_DSTOPTS ||
         type == IPPROTO_FRAGMENT;
}

// Not inlined: the verifier then checks it once, and sees one path through it in its callers.
__noinline int SkipExtensionHeaders(struct __sk_buff* skb, struct Packet* packet) {
  if (!packet) return false;
  for (int i = 0; i < kMaxExtensionHeaders && IsExtensionHeader(packet->protocol); ++i) {
    struct {
      uint8_t next;
      uint8_t length;
      uint16_t fragment;
    } header;
    if (!Load(skb, packet->transport_offset, &header, sizeof header)) return false;
    const bool fragment = packet->protocol == IPPROTO_FRAGMENT;
    if (fragment && (header.fragment & bpf_htons(kV6FragmentOffset))) return false;
    packet->transport_offset += fragment ? kV6FragmentHeaderBytes : (header.length + 1) * 8;
    packet->protocol = header.next;
  }
  return true;
}

RIPPLE_INLINE bool ParseV6(struct __sk_buff* skb, struct Packet* packet) {
  struct ipv6hdr ip;
  if (!Load(skb, 0, &ip, sizeof ip)) return false;
  __builtin_memcpy(&packet->tuple.client, &ip.saddr, sizeof ip.saddr);
  __builtin_memcpy(&packet->tuple.server, &ip.daddr, sizeof ip.daddr);
  packet->protocol = ip.nexthdr;
  packet->transport_offset = sizeof ip;
  packet->ip_bytes = ip.payload_len ? bpf_ntohs(ip.payload_len) + sizeof ip : 0;
  packet->plain = !IsExtensionHeader(ip.nexthdr);
  return packet->plain || SkipExtensionHeaders(skb, packet);
}

__noinline int ParseByCopying(struct __sk_buff* skb, struct Packet* packet) {
  if (!packet) return false;
  const bool ip = skb->protocol == bpf_htons(ETH_P_IP)     ? ParseV4(skb, packet)
                  : skb->protocol == bpf_htons(ETH_P_IPV6) ? ParseV6(skb, packet)
                                                           : false;
  if (!ip || (packet->protocol != IPPROTO_TCP && packet->protocol != IPPROTO_UDP)) return false;
  const uint32_t bytes = packet->protocol == IPPROTO_TCP ? sizeof packet->tcp : 2 * sizeof(uint16_t);
  return Load(skb, packet->transport_offset, &packet->tcp, bytes);
}

// The common packet is read where it lies: TCP over IPv4 over Ethernet.
RIPPLE_INLINE bool ParseInPlace(const struct __sk_buff* skb, struct Packet* packet) {
  const struct ethhdr* link = (const void*)(long)skb->data;
  const struct iphdr* ip = (const void*)(link + 1);
  const struct tcphdr* tcp = (const void*)(ip + 1);
  // The length shows that there really is an Ethernet header.
  if ((const void*)(tcp + 1) > (const void*)(long)skb->data_end || link->h_proto != bpf_htons(ETH_P_IP) ||
      ip->version != 4 || ip->ihl * 4 != sizeof *ip || ip->protocol != IPPROTO_TCP ||
      bpf_ntohs(ip->tot_len) + ETH_HLEN != skb->len) {
    return false;
  }
  packet->tcp = *tcp;
  return ReadV4(ip, packet);
}

// Returns false unless this is TCP or UDP.
RIPPLE_INLINE bool Parse(struct __sk_buff* skb, struct Packet* packet) {
  if (!ParseInPlace(skb, packet) && !ParseByCopying(skb, packet)) return false;
  packet->tuple.client_port = bpf_ntohs(packet->tcp.source);
  packet->tuple.server_port = bpf_ntohs(packet->tcp.dest);
  return true;
}

RIPPLE_INLINE uint32_t PayloadBytes(const struct __sk_buff* skb, const struct Packet* packet) {
  const uint32_t transport_bytes = packet->protocol == IPPROTO_UDP ? kUdpHeaderBytes : packet->tcp.doff * 4;
  const uint32_t headers = packet->transport_offset + transport_bytes;
  const uint32_t ip_bytes = packet->ip_bytes != 0 ? packet->ip_bytes : skb->len - ETH_HLEN;
  // An empty datagram is a message like any other, so it counts as one byte.
  return ip_bytes > headers ? ip_bytes - headers : packet->protocol == IPPROTO_UDP;
}

RIPPLE_INLINE struct Tuple Reversed(const struct Tuple* tuple) {
  const struct Tuple reversed = {tuple->server, tuple->client, tuple->server_port, tuple->client_port};
  return reversed;
}
