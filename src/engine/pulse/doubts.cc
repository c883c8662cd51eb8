#include "engine/pulse/doubts.h"

#include <algorithm>

namespace ripplemap {
namespace {

// In standard errors.
constexpr float kClear = 2.5;
constexpr float kShown = 2;
constexpr float kFaint = 1;
// A score sees less of a part of a hold than that part.
constexpr double kShareOfForecast = 0.7;
// A few sharp marks can prove a route before any of these signs could have shown.
constexpr double kFewestLate = 20;
constexpr double kShareElsewhere = 0.15;
constexpr double kLikelierWithout = 0.5;  // as a log likelihood ratio

// What `seen` would come to, if as many of its times had moved by a hold as the route's remainders seem to.
double Forecast(const Lead& seen, float StreamTotals::*shift, const RouteTester& tester) {
  return tester.ShiftedShare() * tester.totals().*shift / tester.totals().weight * seen.marked_weight;
}

bool BearsOut(const Lead& seen, double forecast) {
  return seen.strength() >= kShown && seen.score >= forecast / 2;
}

bool SpeaksAgainst(const Lead& seen, double forecast) {
  const double effect = kShareOfForecast * forecast;
  return effect * (effect / 2 - seen.score) > kLikelierWithout * seen.variance;
}

}  // namespace

void Doubts::Add(const CallStream& stream, bool tested, const PulseTrials& at_d) {
  Signs& signs = signs_[stream.callee];
  signs.late.Add(stream, &SlotSum::score, at_d);
  if (stream.callee == kNoService) return;
  signs.call_score.Add(stream, &SlotSum::call_score, at_d);
  signs.added_ms.Add(stream, &SlotSum::slower, at_d);
  if (!tested) return;
  signs.rank.Add(stream, &SlotSum::rank, at_d);
  signs.younger.Add(stream, &SlotSum::younger, at_d);
}

bool Doubts::StandAgainst(ServiceId via, const RouteTester& tester, Leads leads) const {
  const auto found = signs_.find(via);
  if (found == signs_.end() || EntersElsewhere(found->second, tester, leads)) return true;
  const Signs& route = found->second;
  if (tester.ShiftedShare() * route.late.marked_weight < kFewestLate) return true;
  return AddsNoTime(route, tester) || LeavesLatenciesAlone(route, tester);
}

// A hold on a call that nobody waits for can shorten remainders, and under a law with two peaks that looks
// late too. It lengthens them if it moves a request, and the call was not that request's. But then the
// request's age is at least as sharp as the remainder, and falls by as much.
bool Doubts::AddsNoTime(const Signs& route, const RouteTester& tester) {
  return !BearsOut(route.rank, Forecast(route.rank, &StreamTotals::rank_shift, tester)) ||
         BearsOut(route.younger,
                  kShareOfForecast * Forecast(route.younger, &StreamTotals::younger_shift, tester));
}

// If the time is lost in calls to a service that doesn't wait for the dependency, then it is lost in a queue,
// behind other work that the pulses moved.
bool Doubts::EntersElsewhere(const Signs& route, const RouteTester& tester, Leads leads) const {
  const double at_answers_ms = tester.ShiftedShare() * route.late.marked_weight * kPulseHoldUs / kMillisecond;
  return std::ranges::any_of(signs_, [&](const auto& entry) {
    const Signs& other = entry.second;
    const float bar = other.late.strength() >= kClear ? kFaint : kClear;
    // Calls that a hold moves into a request can hide the others' time, but not their scores.
    const bool enough =
        other.added_ms.score >= kShareElsewhere * at_answers_ms ||
        (other.call_score.strength() >= kClear && other.late.score >= kShareElsewhere * route.late.score);
    return enough && std::max(other.call_score.strength(), other.added_ms.strength()) >= bar &&
           !leads(entry.first);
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
