#include "questions/query/step_rates.h"

#include <algorithm>

namespace ripplemap::query {
namespace {

// journal/inferred-chains.md has the measurements behind these.
constexpr double kAboutOne = 0.93;  // rates have two digits, and come from different hosts
constexpr double kRepeats = 2;      // a request that makes a call may make it again
constexpr double kOddsKept = 0.7;
// Under these, many of the calls may be handshakes, or not be waited for.
constexpr double kLowGain = 0.5;
constexpr double kLowGainOfACall = 0.7;
constexpr double kFew = 1e-6;

// Leaves room for the error of a share, which is least near none and all.
double Discounted(double share) {
  return share >= 1 ? 1 : std::max(kFew, kOddsKept * share / (kOddsKept * share + 1 - share));
}

bool IsSharp(const pb::Edge& depends) { return depends.gain_low() >= depends.gain() / 2; }

// 0 if the map doesn't tell.
double CallsPerRequest(const Call& step, double requests_per_s) {
  if (step.edge != nullptr && step.edge->calls_per_request() > 0) return step.edge->calls_per_request();
  return requests_per_s > 0 ? step.calls_per_s / requests_per_s : 0;
}

// Even a measured share is of the requests that call. Only a gain can show how many of those wait.
double SurelyWaiting(const pb::Edge* depends, double calls, double measured) {
  if (depends == nullptr) return 0;
  double share = calls > 0 ? std::min(measured, calls) : measured;
  if (calls == 0) calls = IsSharp(*depends) ? depends->gain() : depends->gain_low();
  if (measured == 0) share = calls >= kAboutOne ? calls : calls / kRepeats;
  if (depends->gain() < std::max(kLowGain, kLowGainOfACall * calls)) return std::min(share, depends->gain());
  return depends->has_gain_high() ? std::min(share, depends->gain_high()) : share;
}

// The share of the step's calls that are surely waited for.
double SurelyAwaited(const pb::Edge* depends, double calls) {
  if (depends == nullptr) return 0;
  return depends->gain() < kLowGainOfACall * calls ? depends->gain() / calls : 1;
}

}  // namespace

StepRates RatesOfStep(const Call& step, double requests_per_s, double callees_per_s) {
  const double calls = CallsPerRequest(step, requests_per_s);
  const double measured = step.edge == nullptr ? 0 : std::min(step.edge->waits().share(), 1.0);
  // A seen call has no rate if it has not been made lately, and an edge if the records don't tell.
  const bool idle = step.standing == Standing::kSeen && requests_per_s > 0;
  double gain = calls > 0 || idle ? calls : measured > 0 ? measured : 1;
  if (const pb::Edge* depends = step.depends; depends != nullptr && depends->gain() > 0) {
    // While its interval reaches down to 0, an estimate can be far above what the calls allow.
    gain = depends->gain_low() > 0 ? depends->gain() : std::min(depends->gain(), std::max(calls, 1.0));
  }
  double calls_per_s = step.calls_per_s;
  if (step.leap && step.depends != nullptr) calls_per_s = step.depends->gain_low() * requests_per_s;
  StepRates rates;
  rates.gain = gain;
  rates.least = measured;
  rates.most = measured > 0 ? measured : std::min(calls > 0 ? calls : gain, 1.0);
  if (step.depends != nullptr && step.depends->has_gain_high() && step.depends->gain_high() < rates.most) {
    rates.least = 0;
    rates.most = step.depends->gain();
  }
  rates.of_caller = Discounted(SurelyWaiting(step.depends, calls, measured));
  rates.of_callee =
      Discounted(SurelyAwaited(step.depends, calls) * (callees_per_s > 0 ? calls_per_s / callees_per_s : 1));
  return rates;
}

}  // namespace ripplemap::query
