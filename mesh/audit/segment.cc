#include "mesh/audit/segment.h"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <bit>
#include <cstring>

namespace ripplemesh {
namespace {

using ripplemap::Address;

template <typename Header>
std::optional<Header> HeaderAt(std::span<const uint8_t> bytes, size_t offset,
                               size_t needed = sizeof(Header)) {
  if (bytes.size() < offset + needed) return std::nullopt;
  Header header{};
  std::memcpy(&header, bytes.data() + offset, needed);
  return header;
}

}  // namespace

std::optional<Segment> ParseSegment(std::span<const uint8_t> ip_packet, size_t whole_bytes) {
  Segment segment;
  size_t transport_offset = 0;
  size_t transport_bytes = 0;
  uint8_t protocol = 0;
  if (const auto v4 = HeaderAt<iphdr>(ip_packet, 0); v4 && v4->version == 4) {
    protocol = v4->protocol;
    segment.from.address = Address::FromV4(ntohl(v4->saddr));
    segment.to.address = Address::FromV4(ntohl(v4->daddr));
    transport_offset = size_t{4} * v4->ihl;
    transport_bytes = ntohs(v4->tot_len) - transport_offset;
  } else if (const auto v6 = HeaderAt<ip6_hdr>(ip_packet, 0); v6 && v6->ip6_vfc >> 4 == 6) {
    protocol = v6->ip6_nxt;
    segment.from.address = std::bit_cast<Address>(v6->ip6_src);
    segment.to.address = std::bit_cast<Address>(v6->ip6_dst);
    transport_offset = sizeof(ip6_hdr);
    transport_bytes = ntohs(v6->ip6_plen);
  }
  segment.cut = whole_bytes < transport_offset + transport_bytes;
  if (protocol == IPPROTO_UDP) {
    const auto udp = HeaderAt<udphdr>(ip_packet, transport_offset);
    if (!udp) return std::nullopt;
    segment.udp = true;
    segment.from.port = ntohs(udp->source);
    segment.to.port = ntohs(udp->dest);
    segment.sequence = HeaderAt<uint32_t>(ip_packet, transport_offset + sizeof(udphdr)).value_or(0);
    segment.payload_bytes = transport_bytes - sizeof(udphdr);
    return segment;
  }
  const auto tcp = HeaderAt<tcphdr>(ip_packet, transport_offset, offsetof(tcphdr, window));
  if (protocol != IPPROTO_TCP || !tcp) return std::nullopt;
  segment.from.port = ntohs(tcp->source);
  segment.to.port = ntohs(tcp->dest);
  segment.sequence = ntohl(tcp->seq);
  segment.acknowledged = ntohl(tcp->ack_seq);
  segment.payload_bytes = transport_bytes - size_t{4} * tcp->doff;
  segment.syn = tcp->syn != 0;
  segment.ack = tcp->ack != 0;
  segment.fin = tcp->fin != 0;
  segment.rst = tcp->rst != 0;
  return segment;
}

}  // namespace ripplemesh
