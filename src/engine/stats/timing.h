// A picture of one test for people: outputs by lag, after marked and after sham trials. It travels as a
// Tally whose levels are lag bins.
#pragma once

#include "engine/stats/tally.h"

namespace ripplemap {

inline constexpr int kTimingBinUs = 500;
inline constexpr int kTimingBins = 20;        // levels 0 to 19
inline constexpr int kTimingTrialLevel = -1;  // counts the trials themselves

pb::TestRecord::Timing DrawTiming(const Tally& tally);

}  // namespace ripplemap
