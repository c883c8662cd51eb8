// What the loss of each service, host and site would hit.
//
// A loss spreads along the same steps as in a blast radius: all but the optional ones, and those that nobody
// is seen to wait for. For a host or a site it spreads only from the services that run nowhere else, since
// callers may turn to the other instances of the rest.
#pragma once

#include <string_view>
#include <vector>

#include "questions/query/graph.h"

namespace ripplemap::query {

// proto/ranking.proto says what the figures mean.
struct Loss {
  std::string_view name;
  uint32_t id = 0;  // a service's or a host's
  uint32_t hit = 0;
  uint32_t waiting = 0;
  uint32_t entry_points = 0;
  Interval users_per_s = Interval::Exactly(0);
  std::string_view single_point;
  uint32_t hosts = 0;
  uint32_t sites = 0;
  std::vector<ServiceId> down;  // the most needed first; empty for a service
  uint32_t weakened = 0;
};

// Whether the first matters more. A service that is hit counts half, unless it is shown to wait.
bool IsWorse(const Loss& a, const Loss& b);

// For Graph::Derived.
struct Losses {
  explicit Losses(const Graph& graph);

  std::vector<Loss> services;  // by ID. Those that have left the catalog have no name
  std::vector<Loss> hosts;
  std::vector<Loss> sites;
};

}  // namespace ripplemap::query
