#include "engine/pulse/schedule.h"

#include <algorithm>

namespace ripplemap {
namespace {

constexpr double kMostOdds = double{kBudgetMaxPpm} / int{kBudgetPpmScale} * int{kPulseOddsScale};
constexpr double kLeastOdds = kMostOdds / 32;
constexpr double kShareForPulses = 0.8;
constexpr int kSpansBetweenChanges = 12;
constexpr double kFade = 0.9;  // with each change

}  // namespace

PulseSchedule::PulseSchedule(ServiceId service)
    : order_{.service = service, .odds = static_cast<uint16_t>(kMostOdds / 2), .budget_ppm = kBudgetMaxPpm} {}

void PulseSchedule::Add(const PulseTrials& trials) {
  costs_ += trials.costs;
  if (++spans_ % kSpansBetweenChanges != 0) return;
  // Until marks tell otherwise, a slot costs one request.
  const double if_all_marked = costs_.slots * (costs_.charged + 1) / (costs_.marks + 1);
  const double affordable = kShareForPulses * costs_.earned / std::max(if_all_marked, 1.0);
  order_.odds = static_cast<uint16_t>(std::clamp(affordable * int{kPulseOddsScale}, kLeastOdds, kMostOdds));
  for (double* sum : {&costs_.earned, &costs_.slots, &costs_.marks, &costs_.charged}) *sum *= kFade;
}

}  // namespace ripplemap
