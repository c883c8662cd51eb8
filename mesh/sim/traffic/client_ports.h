#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "mesh/sim/traffic/prefetch.h"
#include "mesh/sim/traffic/program.h"

namespace ripplemesh::sim {

// One region's share of the ephemeral ports. As in Linux, a host counts through them for each server apart,
// from a table of counters, whichever of its processes connects.
class ClientPorts {
 public:
  ClientPorts(uint32_t region, uint32_t regions)
      : first_(kFirstPort + region), stride_(regions), mask_(std::bit_floor(kPortCount / regions) - 1) {}

  uint16_t Next(ripplemap::HostId client, ProcessId server) {
    const uint64_t hash = Hash(client, server);
    const auto offset = static_cast<uint32_t>(hash >> 32);
    const uint32_t count = counters_[IndexOf(hash)]++;
    return static_cast<uint16_t>(first_ + ((offset + count) & mask_) * stride_);
  }

  void Warm(ripplemap::HostId client, ProcessId server) const {
    Prefetch(&counters_[IndexOf(Hash(client, server))]);
  }

 private:
  static constexpr uint32_t kFirstPort = 32768;
  static constexpr uint32_t kPortCount = 28232;
  static constexpr int kTableBits = 13;
  static constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

  static uint64_t Hash(ripplemap::HostId client, ProcessId server) {
    return (uint64_t{client} << 32 | server) * kGoldenRatio;
  }
  static size_t IndexOf(uint64_t hash) { return hash >> (64 - kTableBits); }

  uint32_t first_;
  uint32_t stride_;
  uint32_t mask_;
  std::array<uint16_t, 1 << kTableBits> counters_{};
};

}  // namespace ripplemesh::sim
