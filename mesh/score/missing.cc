#include "mesh/score/missing.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

namespace ripplemesh {
namespace {

struct Trait {
  std::string_view name;
  std::vector<std::string> values;
  std::function<size_t(const CallEdge&)> place;  // in `values`
};

Trait Binned(std::string_view name, double (*measure)(const CallEdge&), const std::vector<double>& limits) {
  Trait trait{.name = name, .values = {fmt::format("under {:g}", limits.front())}};
  for (const double limit : limits) trait.values.push_back(fmt::format("from {:g}", limit));
  trait.place = [=](const CallEdge& edge) {
    return std::ranges::upper_bound(limits, measure(edge)) - limits.begin();
  };
  return trait;
}

std::vector<Trait> Traits() {
  using E = const CallEdge&;
  constexpr double kMinute = 60;
  return {
      Binned("requests a minute at the caller's busiest instance",
             [](E e) { return kMinute * e.caller_instance_requests; }, {50, 100, 600, 6000, 60000}),
      Binned("calls a minute", [](E e) { return kMinute * e.requests; }, {0.1, 1, 10, 100, 1000, 10000}),
      Binned("calls for each request", [](E e) { return e.calls_per_request; }, {0.001, 0.01, 0.1, 0.5}),
      Binned("spread of the lag, in ms", [](E e) { return e.lag.spread_ms; }, {1, 5, 20, 100}),
      Binned("own work before the call, in ms", [](E e) { return e.place.own_work_ms; }, {1, 4, 20}),
      {"place among the caller's calls",
       {"first", "second", "later"},
       [](E e) { return std::min(e.place.position, 3U) - 1; }},
      {"waited for",
       {"before the reply", "after the reply", "no"},
       [](E e) { return !e.place.awaited ? 2 : static_cast<int>(e.place.after_reply); }},
      {"caller's owner", {"its own", "shared"}, [](E e) { return e.own_owner ? 0 : 1; }},
      {"multiplexed",
       {"neither", "callee", "caller", "both"},
       [](E e) { return (e.caller_multiplexed ? 2 : 0) + (e.callee_multiplexed ? 1 : 0); }},
      Binned("share of calls that are pooled",
             [](E e) { return e.requests > 0 ? 1 - e.connections / e.requests : 0; }, {0.5}),
  };
}

}  // namespace

std::vector<MissingClass> ClassifyMissing(const std::vector<CallEdge>& edges,
                                          const std::vector<Miss>& misses) {
  std::vector<MissingClass> classes;
  for (const Trait& trait : Traits()) {
    const size_t first = classes.size();
    for (const std::string& value : trait.values) classes.push_back({.trait = trait.name, .value = value});
    const auto count = [&](const CallEdge& edge, size_t Share::*field) {
      MissingClass& found = classes[first + trait.place(edge)];
      ++(found.all.*field);
      found.due.*field += edge.due ? 1 : 0;
    };
    for (const CallEdge& edge : edges) count(edge, &Share::whole);
    for (const Miss& miss : misses) count(miss.edge, &Share::part);
  }
  std::erase_if(classes, [](const MissingClass& each) { return each.all.whole == 0; });
  return classes;
}

}  // namespace ripplemesh
