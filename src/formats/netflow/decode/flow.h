#pragma once

#include <cstdint>
#include <optional>

#include "plumbing/base/address.h"
#include "plumbing/base/time.h"

namespace ripplemap::netflow {

inline constexpr uint16_t kNetflow5 = 5;
inline constexpr uint16_t kNetflow9 = 9;
inline constexpr uint16_t kIpfix = 10;

inline constexpr uint32_t kUnknownSampling = 0;

// One exported record: some or all of one direction of one connection.
struct Flow {
  Address source;
  Address destination;
  Address real_destination;  // after any NAT
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint16_t real_destination_port = 0;
  uint8_t protocol = 0;
  uint8_t tcp_flags = 0;  // of all its packets together; 0 if not exported
  uint32_t sampling = 1;  // 1 packet or flow in this many was seen, or kUnknownSampling
  std::optional<Micros> start;
  std::optional<Micros> end;
  Micros unit = 0;  // the finest step that the start's format allows
};

struct Header {
  uint16_t protocol = 0;
  uint32_t domain = 0;
  uint32_t sequence = 0;
  Micros export_time = 0;
  uint32_t uptime_ms = 0;  // IPFIX has none
};

}  // namespace ripplemap::netflow
