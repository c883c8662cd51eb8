// The part of Dependent that decides whether a pair is proved, and what others may build on.
#include <algorithm>

#include "engine/pulse/dependent.h"

namespace ripplemap {
namespace {

// Thresholds of a route's first step. Only the few false routes whose streams do change ever rely on it.
constexpr double kShownAt = 6;
constexpr double kSureAt = 10;
constexpr double kStepWantedAt = 2;  // of a route's statistic

auto LeadsTo(ServiceId service, const Dependent::Rules& rules) {
  return [service, &rules](ServiceId callee) { return callee == service || rules.vouches(callee, service); };
}

// Without owners, a host's calls to the service itself, and to those that wait for it, pass for its own.
auto MayBeLengthened(ServiceId caller, ServiceId service, const Dependent::Rules& rules) {
  return [=, &rules](ServiceId callee) {
    return LeadsTo(service, rules)(callee) || LeadsTo(caller, rules)(callee);
  };
}

}  // namespace

// A pulse also moves other work, which can get in a request's way at a queue that no record shows. So pulses
// prove only a direct call, and only if holds on its own replies delay the answers too.
bool Dependent::Passes(ServiceId service, const Pair& pair, const Rules& rules) const {
  const RouteTester& tester = *pair.routes.at(service).tester;
  if (tester.Statistic() < rules.to_prove || !steps_.IsShown(service, kShownAt)) return false;
  // A hold on a reply moves no arrival.
  const bool needs_no_control = steps_.IsShown(service, kSureAt) && tester.RulesOutQueues();
  return (needs_no_control || tester.RulesOutMovedArrivals(rules.to_prove)) &&
         !pair.study->doubts.StandAgainst(service, tester, MayBeLengthened(id_, service, rules));
}

std::optional<pb::TestRecord> Dependent::Prove(ServiceId service, const Pair& pair,
                                               const Rules& rules) const {
  pb::TestRecord record;
  record.set_threshold(rules.to_prove);
  const auto is_way = [&](ServiceId via) {
    const auto first = pairs_.find(via);
    return first != pairs_.end() && first->second.study && first->second.study->published &&
           rules.vouches(via, service);
  };
  if (steps_.Proves(service, rules.to_prove, is_way)) {
    steps_.StoreProof(service, rules.to_prove, record);
    return record;
  }
  for (const auto& [via, route] : pair.routes) {
    if (!route.tester || !Passes(service, pair, rules)) continue;
    route.tester->StoreProof(rules.to_prove, record);
    steps_.StoreShown(via, route.tester->RulesOutMovedArrivals(rules.to_prove) ? kShownAt : kSureAt, record);
    return record;
  }
  return std::nullopt;
}

Dependent::Brief Dependent::Briefed() const {
  Brief brief;
  for (const auto& [service, pair] : pairs_) {
    if (!pair.study) continue;
    if (pair.study->proof && pair.routes.contains(service)) brief.settled.push_back(service);
    if (pair.study->published) brief.vouched.push_back(service);
    for (const auto& [via, route] : pair.routes) {
      if (route.tester && via == service && !steps_.IsShown(via, kSureAt) &&
          route.tester->Statistic() >= kStepWantedAt)
        brief.steps_wanted.push_back(via);
    }
  }
  std::vector<ServiceId>& wanted = brief.steps_wanted;
  std::ranges::sort(wanted);
  wanted.erase(std::unique(wanted.begin(), wanted.end()), wanted.end());
  return brief;
}

}  // namespace ripplemap
