#include "engine/pulse/doubts.h"

#include <algorithm>

namespace ripplemap {
namespace {

// In standard errors.
constexpr float kClear = 2.5;
constexpr float kFaint = 1;
// A score sees less of a part of a hold than that part.
constexpr double kShareOfForecast = 0.7;
constexpr double kLikelierWithout = 0.5;  // as a log likelihood ratio

}  // namespace

void Doubts::Add(const CallStream& stream, bool is_route, const PulseTrials& at_d) {
  Signs& signs = signs_[stream.callee];
  if (signs.is_route != is_route) signs = {.is_route = is_route};
  signs.late.Add(stream, &SlotSum::score, at_d);
  signs.added_ms.Add(stream, is_route ? &SlotSum::excess : &SlotSum::slower, at_d);
}

bool Doubts::StandAgainst(ServiceId via, const RouteTester& tester) const {
  const auto route = signs_.find(via);
  return route == signs_.end() || EntersElsewhere(route->second) ||
         (via != kNoService && LeavesLatenciesAlone(route->second, tester));
}

// If the time is lost in calls to a service that leads nowhere near the dependency, then it is lost in a
// queue, behind other work that the pulses moved.
bool Doubts::EntersElsewhere(const Signs& route) const {
  return std::ranges::any_of(signs_, [&](const auto& entry) {
    const Signs& other = entry.second;
    return !other.is_route && other.added_ms.score >= route.added_ms.score / 3 &&
           other.added_ms.strength() >= (other.late.strength() >= kClear ? kFaint : kClear);
  });
}

// A hold can move the start of a call that no request waits for. That changes remainders, but no latency.
bool Doubts::LeavesLatenciesAlone(const Signs& route, const RouteTester& tester) const {
  const auto whole = signs_.find(kNoService);
  if (whole == signs_.end()) return true;
  const Lead& seen = whole->second.late;
  const double forecast = kShareOfForecast * route.late.marked_weight * tester.ForecastOfLatencies();
  return forecast * (forecast / 2 - seen.score) > kLikelierWithout * seen.variance;
}

}  // namespace ripplemap
