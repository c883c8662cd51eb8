// A detector must end each pass within about a span, or it falls behind for good. Counts, rates, health and
// seen calls need every span, but a test can leave any part of one out, and then only takes longer. So a
// detector that is short of CPU does only a share of its tests' work.
//
// Invariant: a pass's share is fixed before any of its records is fetched. It follows from the number of
// spans that are due, and from the time that earlier passes took. No coin that the pass bets on has a part in
// either, so each bet that is made still has a mean of 1.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>

#include "plumbing/base/time.h"

namespace ripplemap::detector {

// Not thread-safe.
class CpuBudget {
 public:
  // Of each core's time, for one pass. The rest of a span is for listing, and for hosts that cost more than
  // they did.
  static constexpr Micros kForEachPass = kSpanLength * 3 / 4;
  // No overload stops all proofs.
  static constexpr double kLeastShare = 1.0 / 16;

  explicit CpuBudget(size_t cores) : cores_(cores) {}

  size_t cores() const { return cores_; }

  // For a pass that has so many pairs of a host and a span.
  double ShareFor(size_t spans) const {
    const double needed = static_cast<double>(spans) * whole_us_;
    const auto allowed = static_cast<double>(cores_ * kForEachPass);
    if (needed <= allowed) return 1;
    return std::max((allowed / needed - kFixedPart) / (1 - kFixedPart), kLeastShare);
  }

  // That a pass can take in its time, with the least share.
  size_t MostSpans() const {
    const double each = std::max(whole_us_ * std::lerp(kFixedPart, 1, kLeastShare), 1.0);
    return static_cast<size_t>(static_cast<double>(cores_ * kForEachPass) / each);
  }

  // `taken` is the sum of the times that they took. That is by the clock, so it grows when other programs
  // take the cores, or a quota does.
  void Note(size_t spans, double share, Micros taken) {
    if (spans == 0) return;
    const double whole =
        static_cast<double>(taken) / static_cast<double>(spans) / std::lerp(kFixedPart, 1, share);
    // A pass that has few of the hosts says little of the others.
    weight_ = kMemory * weight_ + static_cast<double>(spans);
    whole_us_ = std::lerp(whole_us_, whole, static_cast<double>(spans) / weight_);
  }

 private:
  // These three are fitted to `ripplemesh bench pipeline`. An error in the first is made up for in a few
  // passes.
  static constexpr double kFixedPart = 0.5;  // of the work, which no share lessens
  static constexpr double kUsualMicros = 6000;
  static constexpr double kMemory = 0.5;

  size_t cores_;
  double whole_us_ = kUsualMicros;  // for one host's span, with all its tests
  double weight_ = 0;
};

}  // namespace ripplemap::detector
