#include "engine/core/timing_picture.h"

#include <algorithm>

#include "engine/core/times.h"
#include "engine/stats/timing.h"

namespace ripplemap {

void DrawTimingPicture(const Stream& input, const Stream& output, pb::Tally& out) {
  constexpr size_t kMostTrials = 64;
  constexpr Offset kLongest = kTimingBins * kTimingBinUs;
  Tally tally;
  for (const Flip& flip : std::span(input.flips).first(std::min(input.flips.size(), kMostTrials))) {
    if (flip.at + kLongest > output.until) break;
    const Coin arm{.odds = 1, .marked = flip.coin.marked};
    tally.Add(arm, kTimingTrialLevel);
    for (const Offset at : Between(output.outputs, flip.at, flip.at + kLongest))
      tally.Add(arm, (at - flip.at) / kTimingBinUs);
  }
  tally.Store(out);
}

}  // namespace ripplemap
