// What the rates tell of one step from a caller to a callee. No request is traced, so the map never knows
// which of the callee's requests are the caller's. It knows only how many are.
#pragma once

#include <algorithm>

#include "questions/query/graph.h"

namespace ripplemap::query {

// `requests_per_s` and its range are the caller's, and `callees_per_s` is the most that the callee may get
// from everyone.
StepRates RatesOfStep(const Call& step, Interval requests_per_s, Interval requests_range,
                      double callees_per_s);

// Worst cases multiply along the paths of a large estate, and a gain's upper end above this says nothing.
inline constexpr double kHighestGain = 1000;

inline Interval MeasuredGain(const pb::Edge& depends) {
  const bool has_ceiling = depends.has_gain_high() && depends.gain_high() <= kHighestGain;
  return {depends.gain_low(), has_ceiling ? depends.gain_high() : Interval::kEndless};
}

// Whether the bound, which may be null, is far below the gain that waiting for the calls would give. No fixed
// limit would do, since a rare call has a small gain even if it is waited for.
inline bool RulesOutWait(const pb::GainBound* bound, double gain_if_waiting) {
  return bound != nullptr && bound->gain_high() < gain_if_waiting / 2;
}

// Two sets of one service's requests have these shares of them all. Returns the share of the second that must
// be in the first too.
inline double LeastOverlap(double first, double second) {
  return first == 1 ? 1 : std::max(0.0, (first - (1 - second)) / second);
}

}  // namespace ripplemap::query
