#include "engine/pulse/gain_bound.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

constexpr std::array kSteps = {0.01, 0.02, 0.05, 0.1, 0.2};
constexpr double kSettledAt = 0.05;
constexpr Micros kShortestTurn = 10 * kMinute;
constexpr Micros kLongestTurn = 6 * kHour;
constexpr Micros kLife = 36 * kHour;
constexpr int kReadingsInAge = 6;

}  // namespace

std::optional<double> GainBound::high() const {
  if (!high_ || !(most_waits_ <= kSteps.back())) return std::nullopt;
  return std::max(*high_, *std::ranges::lower_bound(kSteps, most_waits_));
}

bool GainBound::is_settled() const { return !turn_ && high_ && *high_ <= kSettledAt; }

void GainBound::Begin(Micros now) {
  turn_ = std::make_unique<Turn>();
  began_ = turn_->read = now;
}

void GainBound::Review(const Ways& ways, Micros now) {
  if (std::abs(now - found_) > kLife) high_.reset();
  const Micros age = std::abs(now - began_);
  if (!turn_ || std::abs(now - turn_->read) < std::max(kMinute, age / kReadingsInAge)) return;
  turn_->read = now;
  const GainCeiling& ceiling = turn_->ceiling;
  const double high = HighEnd(ceiling.Terms(GainCeiling::Of::kSingleHolds, ways));
  const auto* step = std::ranges::lower_bound(kSteps, high);
  if (step != kSteps.end() && ceiling.ShowsNoEffect(high)) {
    high_ = *step;
    most_waits_ = ceiling.ShowsNoEffect(ceiling.MostWaits()) ? ceiling.MostWaits() : INFINITY;
    found_ = now;
  } else if (ceiling.HintsAtEffect()) {
    high_.reset();
  }
  // At first a bound falls in proportion to the time, and later more slowly.
  const bool hopeless = !(high * static_cast<double>(age) < kSteps.back() * kLongestTurn);
  if (age >= kLongestTurn || (age >= kShortestTurn && (hopeless || high <= kSettledAt))) turn_.reset();
}

}  // namespace ripplemap
