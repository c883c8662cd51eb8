// Each bet turns a tally into the natural log of an e-value: while its null holds, the chance that the
// statistic ever reaches ln(1/a) is at most a, however often it is looked at. Each averages the wealth
// of a few fixed stakes, so scores need only be right up to a factor.
#pragma once

#include <array>
#include <span>

#include "engine/stats/tally.h"

namespace ripplemap {

inline constexpr std::array kRippleStakes = {0.25, 0.5, 1.0, 2.0};

// Null: the marks don't affect the scores. A positive score is a guess that the trial was marked.
// A stake gains only if over about half as large a share of the outputs move. So only the stakes of at least
// twice `margin` are used, which must be below 1. Only older test records have one.
double RippleStatistic(const Tally& tally, double margin = 0);

// What the bets so far suggest about a ripple's strength. It steers the marks, and proves nothing.
class RippleBelief {
 public:
  void Add(const Tally& tally);
  // Halves the weight of all that was added.
  void Fade();

  // As RippleStatistic(), but for the fading.
  double Statistic(double margin) const;
  // The share of a full ripple's evidence to expect from the next mark. `prior` is the chance of any ripple.
  double Strength(double prior) const;

 private:
  std::array<double, kRippleStakes.size()> wealth_{};  // logs
};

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
