#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "engine/core/lag_bins.h"

namespace ripplemap {

// How often an output follows an input at each lag in ordinary traffic, and how often it would by chance.
// No output is matched with an input: every pair that is close enough in time is counted.
class LagHistogram {
 public:
  // Both lists are sorted, and complete from 0 to `until`. Busy ones are sampled, to take about `work` steps.
  void Add(std::span<const Offset> inputs, std::span<const Offset> outputs, Offset until, size_t work);
  // Halves the weight of all that was added, so that a new lag can take over.
  void Fade();

  double Count(int bin) const { return counts_[bin]; }
  // What Count() would be if the two were unrelated.
  double Chance(int bin) const { return ranges_[bin >= kFirstLongBin].chance_per_us * BinWidth(bin); }
  // The same two for the millisecond before the input, where it can have caused nothing.
  double CountAhead() const { return ahead_; }
  double ChanceAhead() const { return ranges_[0].chance_per_us * kAhead; }
  double OutputsPerUs() const;
  uint64_t pairs() const { return pairs_; }
  // How many messages of the rarer side it has looked at.
  uint64_t samples() const { return samples_; }
  // A rough guess at what a mark on the input would tell, for far less work than fitting a law.
  double Promise() const;

 private:
  // Long lags cost 16 times as much to count as short ones, so they have a smaller sample of their own.
  static constexpr int kFirstLongBin = 5 * kBinsPerOctave;
  static constexpr Offset kAhead = kMillisecond;
  struct Range {
    double inputs = 0;
    double chance_per_us = 0;
  };

  void AddRange(std::span<const Offset> inputs, std::span<const Offset> outputs, Offset until, size_t work,
                bool long_lags);

  std::array<uint32_t, kLagBins> counts_{};
  std::array<Range, 2> ranges_;
  uint32_t ahead_ = 0;
  uint64_t pairs_ = 0;
  uint64_t samples_ = 0;
};

}  // namespace ripplemap
