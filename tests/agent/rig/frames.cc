#include "tests/agent/rig/frames.h"

#include <bpf/bpf.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <bit>

#include "plumbing/base/address.h"
#include "plumbing/base/descriptor.h"

namespace ripplemap {
namespace {

constexpr size_t kOptionBytes = 8;

template <typename Header>
std::string BytesOf(const Header& header) {
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

// To every station, so that any interface takes it for its own.
std::string Ethernet(uint16_t type) {
  ether_header header{.ether_type = htons(type)};
  std::ranges::fill(header.ether_dhost, UINT8_MAX);
  return BytesOf(header);
}

std::string Transport(const Frame& frame) {
  tcphdr tcp{};  // UDP's ports are in the same place
  tcp.th_sport = htons(frame.from_port);
  tcp.th_dport = htons(frame.to_port);
  tcp.th_seq = htonl(frame.sequence);
  tcp.th_ack = htonl(frame.ack);
  tcp.th_off = sizeof tcp / 4;
  tcp.th_flags = frame.flags;
  return BytesOf(tcp).substr(0, frame.udp ? sizeof(udphdr) : sizeof tcp) +
         std::string(frame.payload_bytes, 'x');
}

}  // namespace

Frame Frame::Then(uint8_t next_flags, size_t bytes) const {
  Frame next = *this;
  next.flags = next_flags;
  next.sequence += payload_bytes + ((flags & (TH_SYN | TH_FIN)) != 0 ? 1 : 0);
  next.payload_bytes = bytes;
  return next;
}

Frame Frame::Answer(uint8_t answer_flags, size_t bytes) const {
  constexpr uint32_t kServersFirst = 1000;
  return {.from = to,
          .to = from,
          .from_port = to_port,
          .to_port = from_port,
          .flags = answer_flags,
          .sequence = ack != 0 ? ack : kServersFirst,
          .ack = Then(0).sequence,
          .payload_bytes = bytes,
          .udp = udp};
}

std::string Frame::Bytes() const {
  const auto source = std::bit_cast<in6_addr>(Address::Parse(from).value());
  const auto destination = std::bit_cast<in6_addr>(Address::Parse(to).value());
  const uint8_t protocol = udp ? IPPROTO_UDP : IPPROTO_TCP;
  std::string options(ip_options ? kOptionBytes : 0, '\0');
  const std::string transport = Transport(*this);
  if (IN6_IS_ADDR_V4MAPPED(&source)) {
    iphdr ip{};
    ip.version = 4;
    ip.ihl = (sizeof ip + options.size()) / 4;
    ip.tot_len = htons(sizeof ip + options.size() + transport.size());
    ip.protocol = protocol;
    ip.saddr = source.s6_addr32[3];
    ip.daddr = destination.s6_addr32[3];
    return Ethernet(ETHERTYPE_IP) + BytesOf(ip) + options + transport;
  }
  ip6_hdr ip{.ip6_src = source, .ip6_dst = destination};
  ip.ip6_vfc = 6 << 4;
  ip.ip6_plen = htons(options.size() + transport.size());
  ip.ip6_nxt = ip_options ? uint8_t{IPPROTO_DSTOPTS} : protocol;
  if (ip_options) options[0] = static_cast<char>(protocol);
  return Ethernet(ETHERTYPE_IPV6) + BytesOf(ip) + options + transport;
}

FrameRun RunOnFrame(int program, const std::string& frame, int ifindex, int repeats) {
  __sk_buff context{};
  context.ifindex = ifindex;
  bpf_test_run_opts run{.sz = sizeof run,
                        .data_in = frame.data(),
                        .data_size_in = static_cast<uint32_t>(frame.size()),
                        .ctx_in = &context,
                        .ctx_size_in = sizeof context,
                        .repeat = repeats};
  CheckSystem(bpf_prog_test_run_opts(program, &run), "running a BPF program");
  return {static_cast<int>(run.retval), run.duration};
}

}  // namespace ripplemap
