#include "engine/mapper/gains/pile_up.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "engine/budget/budget.h"

namespace ripplemap {
namespace {

constexpr double kBudget = double{kBudgetMaxPpm} / int{kBudgetPpmScale};
constexpr double kFade = 0.98;  // with each sample
constexpr int kDeepestChain = 12;
constexpr double kFewestCalls = 0.01;  // for each request
constexpr double kMostCalls = 1e6;
constexpr double kStep = 0.8;

// By the number of holds that each pulse makes on a request's calls: how many such pulses it meets on
// average.
using Pulses = std::array<double, PileUp::kMostHolds + 1>;

// Coins are independent, so the holds have a compound Poisson law. This is Panjer's recursion for it.
double ChanceOfTooMany(const Pulses& pulses) {
  Pulses exactly{std::exp(-std::reduce(pulses.begin(), pulses.end()))};
  for (int holds = 1; holds <= PileUp::kMostHolds; ++holds) {
    for (int last = 1; last <= holds; ++last)
      exactly[holds] += last * pulses[last] * exactly[holds - last] / holds;
  }
  return 1 - std::reduce(exactly.begin(), exactly.end());
}

}  // namespace

void PileUp::Add(const pb::HostPulses& pulses) {
  const auto is_count = [](float count) { return count >= 0 && std::isfinite(count); };
  for (const pb::HostPulses::Calls& sample : pulses.calls()) {
    if (sample.callers_size() != 1 || sample.rows_size() != sample.callees_size() ||
        sample.calls_in_rows_size() != sample.callees_size() || !is_count(sample.requests() - 1) ||
        !std::ranges::all_of(sample.rows(), is_count) ||
        !std::ranges::all_of(sample.calls_in_rows(), is_count))
      continue;
    Caller& caller = callers_[sample.callers(0)];
    caller.spans = kFade * caller.spans + 1;
    caller.requests = kFade * caller.requests + sample.requests();
    for (auto& [callee, made] : caller.callees) made = {kFade * made.rows, kFade * made.calls};
    for (int i = 0; i < sample.callees_size(); ++i) {
      Calls& made = caller.callees[sample.callees(i)];
      made = {made.rows + sample.rows(i), made.calls + sample.calls_in_rows(i)};
    }
    absl::erase_if(caller.callees, [](const auto& entry) { return entry.second.rows < kFewestCalls; });
  }
}

PileUp::ByCallee PileUp::CallsBelow(ServiceId service) const {
  ByCallee below;
  absl::btree_map<ServiceId, double> level = {{service, 1}};
  for (int depth = 0; depth < kDeepestChain; ++depth) {
    for (const auto& [id, requests] : std::exchange(level, {})) {
      const auto caller = callers_.find(id);
      if (caller == callers_.end() || requests < kFewestCalls) continue;
      const double share = std::min(requests, kMostCalls) / caller->second.requests;
      for (const auto& [callee, made] : caller->second.callees) {
        level[callee] += share * made.calls;
        below[callee].rows += share * made.rows;
        below[callee].calls += share * made.calls;
      }
    }
  }
  return below;
}

// Each service may add the same mean number of holds, so those that are called most give up most.
absl::btree_map<ServiceId, double> PileUp::LimitsFor(ServiceId service) const {
  const ByCallee below = CallsBelow(service);
  if (below.empty()) return {};
  const Caller& caller = callers_.at(service);
  const double allowed =
      std::max(kChanceOfMore, caller.spans * kSpanLength / kTimeBetweenMore / caller.requests);
  const auto is_too_much = [&](double mean_holds) {
    Pulses pulses{};
    for (const auto& [callee, made] : below) {
      // A slot has no time for a longer row.
      const auto holds =
          static_cast<int>(std::clamp<double>(std::round(made.calls / made.rows), 1, kMostHolds));
      pulses[holds] += std::min(kBudget * made.calls, mean_holds) / holds;
    }
    return ChanceOfTooMany(pulses) > allowed;
  };
  double mean_holds = kMostHolds;
  while (is_too_much(mean_holds)) mean_holds *= kStep;
  absl::btree_map<ServiceId, double> limits;
  for (const auto& [callee, made] : below) {
    if (mean_holds < kBudget * made.calls) limits[callee] = mean_holds / made.calls;
  }
  return limits;
}

}  // namespace ripplemap
