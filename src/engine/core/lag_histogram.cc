#include "engine/core/lag_histogram.h"

#include <algorithm>

#include "engine/core/times.h"

namespace ripplemap {

void LagHistogram::Add(std::span<const Offset> inputs, std::span<const Offset> outputs, Offset until,
                       size_t work) {
  inputs = Between(inputs, 0, until);
  outputs = Between(outputs, 0, until);
  for (const bool long_lags : {false, true}) AddRange(inputs, outputs, until, work / 2, long_lags);
}

void LagHistogram::AddRange(std::span<const Offset> inputs, std::span<const Offset> outputs, Offset until,
                            size_t work, bool long_lags) {
  const Offset shortest = long_lags ? BinStart(kFirstLongBin) : -kAhead;
  const Offset longest = BinStart(long_lags ? kLagBins : kFirstLongBin);
  Range& range = ranges_[long_lags];
  if (until <= longest) return;
  if (outputs.empty()) range.inputs += static_cast<double>(inputs.size());
  if (inputs.empty() || outputs.empty()) return;

  // Starting from the rarer side finds the most true pairs for the work.
  const bool forwards = inputs.size() <= outputs.size();
  const auto few = forwards ? Between(inputs, 0, until - longest) : Between(outputs, longest, until);
  const auto many = forwards ? outputs : inputs;
  const double many_per_us = static_cast<double>(many.size()) / until;
  constexpr double kStepsToSearch = 8;
  const double steps =
      static_cast<double>(few.size()) * (kStepsToSearch + many_per_us * (longest - shortest));
  const size_t stride = 1 + static_cast<size_t>(steps) / work;

  double samples = 0;
  for (size_t i = std::min(stride, few.size()) / 2; i < few.size(); i += stride, ++samples) {
    const Offset at = few[i];
    const auto near = forwards ? Between(many, at + shortest, at + longest)
                               : Between(many, at - longest + 1, at - shortest + 1);
    for (const Offset other : near) {
      const Offset lag = forwards ? other - at : at - other;
      ++(lag < 0 ? ahead_ : counts_[BinOf(lag)]);
    }
    pairs_ += near.size();
  }
  range.chance_per_us += samples * many_per_us;
  range.inputs += samples * static_cast<double>(inputs.size()) /
                  static_cast<double>(forwards ? inputs.size() : outputs.size());
}

void LagHistogram::Fade() {
  for (uint32_t& count : counts_) count -= count / 2;
  for (Range& range : ranges_) range = {range.inputs / 2, range.chance_per_us / 2};
  ahead_ /= 2;
  pairs_ /= 2;
}

double LagHistogram::OutputsPerUs() const {
  return ranges_[0].inputs > 0 ? ranges_[0].chance_per_us / ranges_[0].inputs : 0;
}

}  // namespace ripplemap
