#include "engine/pulse/doubts.h"

#include <algorithm>

namespace ripplemap {
namespace {

// In standard errors.
constexpr float kClear = 2.5;
constexpr float kShown = 2;
constexpr float kFaint = 1;
constexpr float kAboutAsSharp = 0.5;
// A score sees less of a part of a hold than that part.
constexpr double kShareOfForecast = 0.7;
constexpr double kShareElsewhere = 0.15;
constexpr double kLikelierWithout = 0.5;  // as a log likelihood ratio

bool BearsOut(const Lead& seen, double forecast) {
  return seen.strength() >= kShown && seen.score >= forecast / 2;
}

bool SpeaksAgainst(const Lead& seen, double forecast) {
  const double effect = kShareOfForecast * forecast;
  return effect * (effect / 2 - seen.score) > kLikelierWithout * seen.variance;
}

}  // namespace

void Doubts::Add(const CallStream& stream, bool is_route, const PulseTrials& at_d) {
  Signs& signs = signs_[stream.callee];
  if (signs.is_route != is_route) signs = {.is_route = is_route};
  signs.late.Add(stream, &SlotSum::score, at_d);
  if (is_route) {
    signs.rank.Add(stream, &SlotSum::rank, at_d);
    signs.arrival_rank.Add(stream, &SlotSum::arrival_rank, at_d);
  } else {
    signs.added_ms.Add(stream, &SlotSum::slower, at_d);
  }
}

bool Doubts::StandAgainst(ServiceId via, const RouteTester& tester) const {
  const auto route = signs_.find(via);
  if (route == signs_.end() || EntersElsewhere(route->second, tester)) return true;
  return via != kNoService &&
         (AddsNoTime(route->second, tester) || LeavesLatenciesAlone(route->second, tester));
}

// A hold on a call that nobody waits for can shorten remainders, and under a law with two peaks that looks
// late too. It lengthens them if it moves a request, and the call was not that request's. But then the times
// before and after the call are about equally noisy, so their sum must grow too.
bool Doubts::AddsNoTime(const Signs& route, const RouteTester& tester) {
  const StreamTotals& totals = tester.totals();
  const double for_each = tester.ShiftedShare() * totals.rank_shift / totals.weight;
  if (!BearsOut(route.rank, for_each * route.rank.marked_weight)) return true;
  const double sharpness = totals.arrival_rank_shift / totals.rank_shift;
  const double forecast = sharpness * route.rank.score;
  if (sharpness < kAboutAsSharp) return SpeaksAgainst(route.arrival_rank, forecast);
  return !BearsOut(route.arrival_rank, forecast);
}

// If the time is lost in calls to a service that leads nowhere near the dependency, then it is lost in a
// queue, behind other work that the pulses moved.
bool Doubts::EntersElsewhere(const Signs& route, const RouteTester& tester) const {
  const double at_answers_ms = tester.ShiftedShare() * route.late.marked_weight * kPulseHoldUs / kMillisecond;
  return std::ranges::any_of(signs_, [&](const auto& entry) {
    const Signs& other = entry.second;
    return !other.is_route && other.added_ms.score >= kShareElsewhere * at_answers_ms &&
           other.added_ms.strength() >= (other.late.strength() >= kClear ? kFaint : kClear);
  });
}

// A hold can move the start of a call that no request waits for. That changes remainders, but no latency.
bool Doubts::LeavesLatenciesAlone(const Signs& route, const RouteTester& tester) const {
  const auto whole = signs_.find(kNoService);
  if (whole == signs_.end()) return true;
  const double for_each = tester.ShiftedShare() * tester.totals().whole_shift / tester.totals().focused;
  return SpeaksAgainst(whole->second.late, route.late.marked_weight * for_each);
}

}  // namespace ripplemap
