#include "questions/query/implied_waits.h"

#include <algorithm>

#include "questions/source/in_pieces.h"

namespace ripplemap::query {
namespace {

using Calls = std::vector<std::pair<ServiceId, ServiceId>>;

// A service that reaches more is passed over, so that the work grows no faster than the map.
constexpr size_t kMostReached = 300;
constexpr size_t kServicesAtOnce = 1024;

// The ways that a delay may have taken besides the map's calls.
struct Detours {
  explicit Detours(const Graph& graph)
      : unknown_caller(graph.size()), called_from_outside(graph.size()), calls_outside(graph.size()) {
    for (const Channel& channel : graph.unexplained()) {
      if (channel.rate.stopped()) continue;
      if (channel.to == kNoService) {
        for (const ServiceId id : channel.clients) calls_outside[id] = true;
      } else if (channel.IsFromNoService()) {
        called_from_outside[channel.to] = true;
      } else if (channel.from == kNoService || channel.doubt != pb::CONFIRMED) {
        unknown_caller[channel.to] = true;
      }
    }
  }

  ServiceSet unknown_caller;
  // A gateway that the catalog lacks may join any two of these.
  ServiceSet called_from_outside;
  ServiceSet calls_outside;
};

// The numbers are places in the order of a breadth-first search.
struct Reached {
  ServiceId id = kNoService;
  std::vector<size_t> callers;
  size_t dominator = 0;  // the last one that every path to it passes
};

// Empty if there are too many. A detour counts as another call from `start`.
std::vector<Reached> ReachFrom(const Graph& graph, ServiceId start, const Detours& detours) {
  std::vector<Reached> reached = {{.id = start}};
  absl::flat_hash_map<ServiceId, size_t> places = {{start, 0}};
  for (size_t i = 0; i < reached.size(); ++i) {
    for (const Call& call : graph.Callees(reached[i].id)) {
      if (call.edge == nullptr && call.stopped) continue;
      const auto [place, added] = places.try_emplace(call.other, reached.size());
      if (added) reached.push_back({.id = call.other, .dominator = i});
      reached[place->second].callers.push_back(i);
    }
    if (reached.size() > kMostReached) return {};
  }
  const bool leaves =
      std::ranges::any_of(reached, [&](const Reached& node) { return detours.calls_outside[node.id]; });
  for (Reached& node : reached) {
    if (detours.unknown_caller[node.id] || (leaves && detours.called_from_outside[node.id]))
      node.callers.push_back(0);
  }
  return reached;
}

// Moves each one up the search's tree to its callers' common ancestor, until none moves.
void FindDominators(std::vector<Reached>& reached) {
  for (bool moved = true; std::exchange(moved, false);) {
    for (Reached& node : reached) {
      for (size_t other : node.callers) {
        while (other != node.dominator) {
          moved |= other < node.dominator;
          size_t& later = other > node.dominator ? other : node.dominator;
          later = reached[later].dominator;
        }
      }
    }
  }
}

void AddImpliedBy(const Graph& graph, ServiceId dependent, const Detours& detours, Calls& calls) {
  absl::flat_hash_set<ServiceId> passed;
  for (const Call& step : graph.StepsFrom(dependent)) {
    if (step.leap && step.depends != nullptr && !step.stale) passed.insert(step.other);
  }
  if (passed.empty()) return;
  std::vector<Reached> reached = ReachFrom(graph, dependent, detours);
  FindDominators(reached);
  for (size_t i = reached.size(); i-- > 1;) {
    const Reached& node = reached[i];
    if (!passed.contains(node.id)) continue;
    passed.insert(reached[node.dominator].id);
    if (node.callers.size() == 1) calls.emplace_back(reached[node.dominator].id, node.id);
  }
}

}  // namespace

Calls FindImpliedWaits(const Graph& graph) {
  const Detours detours(graph);
  std::vector<Calls> pieces(graph.size() / kServicesAtOnce + 1);
  ForEachInPieces(graph.size(), kServicesAtOnce,
                  [&](size_t id) { AddImpliedBy(graph, id, detours, pieces[id / kServicesAtOnce]); });
  Calls calls;
  for (const Calls& piece : pieces) calls.insert(calls.end(), piece.begin(), piece.end());
  return calls;
}

}  // namespace ripplemap::query
