#include "questions/query/step_rates.h"

#include <algorithm>

namespace ripplemap::query {
namespace {

// journal/inferred-chains.md has the measurements behind these.
constexpr double kOddsKept = 0.7;
// Under these, many of the calls may be handshakes, or not be waited for.
constexpr double kLowGain = 0.5;
constexpr double kLowGainOfACall = 0.7;
constexpr double kFew = 1e-6;
constexpr double kMostRise = 1.2;
// The range of a known rate reaches further above it only if some messages may be requests.
constexpr double kMostErrorOfRate = 1.6;

// Leaves room for the error of a share, which is least near none and all.
double Discounted(double share) {
  return share >= 1 ? 1 : std::max(kFew, kOddsKept * share / (kOddsKept * share + 1 - share));
}

Interval CallsPerRequest(const Call& step, Interval requests_per_s) {
  if (step.edge != nullptr && step.edge->calls_per_request() > 0)
    return Interval::Exactly(step.edge->calls_per_request());
  return step.calls_per_s / requests_per_s;
}

// A share is measured once, so it stands only while the calls are known to be about as many as they were
// then.
bool StillHolds(const pb::Edge::Waits& waits, Interval calls) {
  const double then = std::max(waits.calls_per_request(), waits.share());
  const bool may_have_risen = kMostRise * waits.share() < 1 && calls.high > kMostRise * then;
  return !may_have_risen && Interval{calls.low, then}.narrow();
}

// Where requests queue, an edge has only an interval.
double GainOf(const pb::Edge& depends) { return depends.has_gain() ? depends.gain() : depends.gain_low(); }

// No rate gives this a floor, since a few requests may make all of the calls. Even a measured share is of the
// requests that call, and only a gain can show how many of those wait.
double SurelyWaiting(const pb::Edge& depends, Interval calls, double measured) {
  const double share = std::min(measured, calls.low);
  if (GainOf(depends) < std::max(kLowGain, kLowGainOfACall * calls.high))
    return std::min(share, GainOf(depends));
  return depends.has_gain_high() ? std::min(share, depends.gain_high()) : share;
}

// The share of the step's calls that are surely waited for.
double SurelyAwaited(const pb::Edge& depends, Interval calls) {
  return GainOf(depends) < kLowGainOfACall * calls.high ? GainOf(depends) / calls.high : 1;
}

}  // namespace

StepRates RatesOfStep(const Call& step, Interval requests_per_s, Interval requests_range,
                      double callees_per_s) {
  constexpr Interval kOne = Interval::Exactly(1);
  const Interval calls = CallsPerRequest(step, requests_per_s);
  const double measured = step.edge == nullptr ? 0 : std::min(step.edge->waits().share(), 1.0);
  StepRates rates = {.gain = calls, .share = Min(calls, kOne), .of_caller = kFew, .of_callee = kFew};
  // Maps of 0.5.0 and earlier have no ranges.
  const bool has_range = step.edge == nullptr || step.edge->has_calls_range();
  rates.most_share = std::min((has_range ? step.calls_range / requests_range : calls).high, 1.0);
  // A slow callee delays each round trip of a login, though those count as one call and get one hold.
  const bool has_logins =
      step.calls_range.bounded() && step.calls_range.high > kMostErrorOfRate * step.calls_per_s.high;
  const Interval round_trips = {
      1, has_logins && step.calls_per_s.high > 0 ? step.calls_range.high / step.calls_per_s.high : 1};
  rates.gain = rates.gain * round_trips;
  if (measured > 0 && StillHolds(step.edge->waits(), calls)) {
    rates.most_share = std::max(rates.most_share, measured);
    rates.share = Interval::Exactly(measured);
    rates.share_measured = true;
    rates.gain.low = std::clamp(measured, calls.low, calls.high);
  }
  if (step.depends == nullptr) return rates;

  const pb::Edge& depends = *step.depends;
  const Interval gain = depends.has_why_no_gain() ? MeasuredGain(depends) : Interval::Exactly(depends.gain());
  if (depends.has_why_no_gain()) rates.gain = gain;
  // While its interval reaches down to 0, an estimate can be far above what the calls allow.
  if (depends.gain() > 0)
    rates.gain = (depends.gain_low() > 0 ? gain : Min(gain, Max(calls, kOne))) * round_trips;
  if (step.leap && !calls.bounded()) rates.share = Min(rates.gain, kOne);
  if (depends.has_gain_high() && depends.gain_high() < rates.share.low) {
    rates.share = gain;
    rates.share_measured = false;
  }
  rates.of_caller = Discounted(SurelyWaiting(depends, calls, measured));
  const double awaited_per_s = step.leap ? depends.gain_low() * requests_per_s.low
                                         : SurelyAwaited(depends, calls) * step.calls_per_s.low;
  if (awaited_per_s > 0) rates.of_callee = Discounted(awaited_per_s / callees_per_s);
  return rates;
}

}  // namespace ripplemap::query
