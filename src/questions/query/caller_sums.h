// For every service at once: how many others lead to it?
//
// One search for each service would take minutes on a large map. So each ring of services that call each
// other becomes one node, the nodes are ordered with callers first, and a bit for each service is carried
// along the steps, 512 services at a time. The counts are exact.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "questions/query/graph.h"

namespace ripplemap::query {

// Of some services, and of all from which steps lead to them.
struct CallerSum {
  uint32_t services = 0;
  uint32_t entry_points = 0;
  Interval users_per_s = Interval::Exactly(0);  // at those entry points
};

struct CallerSums {
  std::vector<CallerSum> of_service;
  std::vector<CallerSum> of_set;
  std::vector<ServiceId> callers_first;  // as far as rings allow
};

// Follows only the steps that `passes` takes.
CallerSums SumCallers(const Graph& graph, const std::function<bool(const Call&)>& passes,
                      std::span<const std::vector<ServiceId>> sets);

}  // namespace ripplemap::query
