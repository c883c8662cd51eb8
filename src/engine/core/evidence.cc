#include "engine/core/evidence.h"

#include <algorithm>

#include "engine/core/times.h"
#include "engine/stats/timing.h"

namespace ripplemap {

pb::Evidence* AddEvidence(ClaimKey claim, ChannelKey input, ChannelKey output, const Tally& tally,
                          pb::HostReport& report) {
  if (tally.empty()) return nullptr;
  pb::Evidence* evidence = report.add_evidence();
  evidence->set_claim(claim);
  evidence->set_input(input);
  evidence->set_output(output);
  tally.Store(*evidence->mutable_tally());
  return evidence;
}

void DescribeTest(const Stream& input, const Stream& output, Offset lag, pb::Evidence& evidence) {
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
  tally.Store(*evidence.mutable_timing());
  evidence.set_lag_us(lag);
}

}  // namespace ripplemap
