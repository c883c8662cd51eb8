#include "engine/pulse/schedule.h"

#include <algorithm>
#include <cmath>

#include "engine/pulse/pulser.h"

namespace ripplemap {
namespace {

constexpr double kLeastChance = 1.0 / 1600;
// Of the odds that would spend the budget exactly.
constexpr double kCrowdedBooking = 0.85;
constexpr double kMostOverbooking = 2;
// A minute's marks vary by their square root, and the odds allow for this many times that.
constexpr double kSpreadsOverbooked = 4;
constexpr double kRoomForSingles = 1.1;
constexpr double kMostBusyShare = 0.1;
constexpr double kMarksRemembered = 20;
constexpr double kFade = 0.6;  // each minute

}  // namespace

void PulseSchedule::Add(const PulseTrials& trials) {
  if (trials.costs.instances == 0) return;
  costs_ += trials.costs;
  ++counted_spans_;
  if (++spans_ % kSpansPerMinute != 0) return;
  chance_ = kCrowdedBooking * Affordable(kPulseSharePercent);
  overbooking_ = Overbooking();
  quiet_ = costs_.busy <= kMostBusyShare * costs_.instances;
  for (double* sum :
       {&counted_spans_, &costs_.earned, &costs_.slots, &costs_.singles, &costs_.instances, &costs_.busy})
    *sum *= kFade;
  // What a mark costs is remembered through a rest.
  if (costs_.marks < kMarksRemembered) return;
  costs_.marks *= kFade;
  costs_.charged *= kFade;
}

double PulseSchedule::Affordable(uint32_t share_percent) const {
  // Until marks tell otherwise, a slot costs one request.
  const double if_all_marked = costs_.slots * std::max(1.0, (costs_.charged + 1) / (costs_.marks + 1));
  const double left =
      std::max(costs_.earned - kRoomForSingles * costs_.singles, costs_.earned * share_percent / 100);
  return left / std::max(if_all_marked, 1.0);
}

// A chance on top. The account gives single trials their turn, so it need leave them no room.
double PulseSchedule::Overbooking() const {
  const double others =
      std::max(0.0, costs_.slots / counted_spans_ - costs_.slots / costs_.instances) / int{kSlotsPerSpan};
  const double marks_in_minute = Affordable(100) * costs_.slots / costs_.instances * int{kSpansPerMinute};
  return Affordable(100) * std::exp(-2 * others) *
         std::min(kSpreadsOverbooked / std::sqrt(marks_in_minute + 1), kMostOverbooking);
}

PulseSchedule::Odds PulseSchedule::OddsWithin(uint32_t budget_ppm) const {
  const double most =
      OddsForChance(kTrialChanceScale, quiet_ ? kQuietChanceInBudgets * budget_ppm : budget_ppm);
  const auto odds = [&](double chance) {
    return static_cast<uint32_t>(std::min(most, std::max(kLeastChance, chance) * int{kPulseOddsScale}));
  };
  return {.spare = odds(chance_), .urgent = odds(chance_ + overbooking_)};
}

}  // namespace ripplemap
