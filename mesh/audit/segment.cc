#include "mesh/audit/segment.h"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>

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
  size_t tcp_offset = 0;
  size_t tcp_bytes = 0;
  if (const auto v4 = HeaderAt<iphdr>(ip_packet, 0); v4 && v4->version == 4 && v4->protocol == IPPROTO_TCP) {
    segment.from.address = Address::FromV4(ntohl(v4->saddr));
    segment.to.address = Address::FromV4(ntohl(v4->daddr));
    tcp_offset = size_t{4} * v4->ihl;
    tcp_bytes = ntohs(v4->tot_len) - tcp_offset;
  } else if (const auto v6 = HeaderAt<ip6_hdr>(ip_packet, 0);
             v6 && v6->ip6_vfc >> 4 == 6 && v6->ip6_nxt == IPPROTO_TCP) {
    segment.from.address = std::bit_cast<Address>(v6->ip6_src);
    segment.to.address = std::bit_cast<Address>(v6->ip6_dst);
    tcp_offset = sizeof(ip6_hdr);
    tcp_bytes = ntohs(v6->ip6_plen);
  } else {
    return std::nullopt;
  }
  const auto tcp = HeaderAt<tcphdr>(ip_packet, tcp_offset, offsetof(tcphdr, window));
  if (!tcp) return std::nullopt;
  segment.from.port = ntohs(tcp->source);
  segment.to.port = ntohs(tcp->dest);
  segment.sequence = ntohl(tcp->seq);
  segment.payload_bytes = tcp_bytes - size_t{4} * tcp->doff;
  segment.syn = tcp->syn != 0;
  segment.ack = tcp->ack != 0;
  segment.fin = tcp->fin != 0;
  segment.rst = tcp->rst != 0;
  segment.cut = whole_bytes < tcp_offset + tcp_bytes;
  return segment;
}

}  // namespace ripplemesh
