// Each bet turns a tally into the natural log of an e-value: while its null holds, the chance that the
// statistic ever reaches ln(1/a) is at most a, however often it is looked at. Each averages the wealth
// of a few fixed stakes, so scores need only be right up to a factor.
#pragma once

#include <span>

#include "engine/stats/tally.h"

namespace ripplemap {

// Null: the marks don't affect the scores. A positive score is a guess that the trial was marked.
double RippleStatistic(const Tally& tally);

// Counts complete spans with no call, and none in between.
// Null: each span has a call with a chance of at least `margin`.
double SilentStatistic(const Tally& tally, double margin);

// One part of a test with several.
struct WeightedStatistic {
  uint32_t input = 0;  // whose coins it bets on
  double weight = 0;   // fixed before its first bet; one input's weights add up to at most 1
  double statistic = 0;
};
// Parts on the same coins are averaged by weight, with the rest of the weight on not betting. Different coins
// are independent, so those averages multiply. `parts` must be sorted by input.
double CombinedStatistic(std::span<const WeightedStatistic> parts);

// The statistic of one stored part, with any bet that a release has used. Throws Error if it is malformed.
double StatisticOf(const pb::TestRecord::Part& part);

}  // namespace ripplemap
