#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>

#include "plumbing/base/address.h"
#include "plumbing/base/time.h"

namespace ripplemesh {

using ripplemap::Micros;

struct SocketName {
  ripplemap::Address address;
  uint16_t port = 0;

  friend auto operator<=>(const SocketName&, const SocketName&) = default;
};

// One captured TCP packet or UDP datagram.
struct Segment {
  Micros time = 0;        // by the clock of UnsteppedNow
  Micros clock_step = 0;  // how far the kernel's time of day was ahead of that
  int ifindex = 0;
  SocketName from;
  SocketName to;
  uint32_t sequence = 0;      // of a datagram: its first four bytes, which must tell it from the one before
  uint32_t acknowledged = 0;  // if `ack` is set
  uint32_t payload_bytes = 0;
  bool syn = false;
  bool ack = false;
  bool fin = false;
  bool rst = false;
  bool udp = false;
  bool cut = false;  // it was shorter than its IP header says

  Micros TimeOfDay() const { return time + clock_step; }
};

// Reads an IPv4 or IPv6 packet's headers. Returns nothing unless a TCP or UDP header follows.
// `whole_bytes` is the packet's length before the capture shortened it.
std::optional<Segment> ParseSegment(std::span<const uint8_t> ip_packet, size_t whole_bytes);

}  // namespace ripplemesh
