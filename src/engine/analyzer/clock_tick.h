#pragma once

#include <numeric>

#include "engine/span/host_span.h"

namespace ripplemap {

// Finds the step of a host's record clock: the largest time that divides all gaps between its outgoing calls.
class ClockTick {
 public:
  void Add(const HostSpan& span) {
    for (const Channel& channel : span.channels) {
      if (channel.inbound) continue;
      for (size_t i = 1; i < channel.requests.size() && divisor_ != 1; ++i, ++gaps_)
        divisor_ = std::gcd(divisor_, channel.requests[i].at - channel.requests[i - 1].at);
    }
  }
  // 1 until there have been enough gaps to tell.
  Offset us() const { return gaps_ < kGapsToTell ? 1 : std::max(divisor_, 1); }

 private:
  static constexpr uint64_t kGapsToTell = 16;

  Offset divisor_ = 0;
  uint64_t gaps_ = 0;
};

}  // namespace ripplemap
