#include "questions/query/coverage.h"

#include <fmt/format.h>

#include <algorithm>

#include "questions/query/outlook.h"
#include "questions/query/pair_state.h"
#include "questions/source/map_summary.h"

namespace ripplemap::query {
namespace {

void AddObstacles(const Graph& graph, pb::Coverage& coverage) {
  auto& obstacles = *coverage.mutable_obstacles();
  for (const Channel& channel : graph.unexplained()) {
    if (channel.traffic->expected()) continue;
    const Outlook outlook = OutlookOf(graph, channel);
    if (outlook.obstacle.empty()) {
      coverage.set_provable_count(coverage.provable_count() + 1);
      continue;
    }
    const auto found = std::ranges::find(obstacles, outlook.obstacle, &pb::Coverage::Obstacle::reason);
    pb::Coverage::Obstacle& obstacle = found == obstacles.end() ? *obstacles.Add() : *found;
    if (obstacle.count() == 0) {
      obstacle.set_reason(std::string(outlook.obstacle));
      obstacle.set_remedy(std::string(outlook.remedy));
      obstacle.set_example(fmt::format("{} -> {}", CallerOf(*channel.traffic), ServerOf(*channel.traffic)));
    }
    obstacle.set_count(obstacle.count() + 1);
    obstacle.set_requests_per_s(obstacle.requests_per_s() + RateOf(*channel.traffic));
  }
}

// Get it by Graph::Derived(), since it takes a look at every pair.
template <bool kPaused>
struct PairCoverage {
  explicit PairCoverage(const Graph& graph) {
    const auto& states = graph.Derived<PairStates>();
    for (const auto& [from, to] : states.Joined()) {
      pb::PairState state = states.Of(from, to, kPaused);
      ++(*all.mutable_pair_counts())[state.state()];
      if (state.state() == kBlocked) CountObstacle(state);
      if (state.state() == kBlocked || state.state() == kTesting) *all.add_open_pairs() = std::move(state);
    }
    std::stable_partition(all.mutable_open_pairs()->pointer_begin(), all.mutable_open_pairs()->pointer_end(),
                          [](const pb::PairState* state) { return state->state() == kBlocked; });
    std::stable_sort(all.mutable_pair_obstacles()->begin(), all.mutable_pair_obstacles()->end(),
                     [](const auto& a, const auto& b) { return a.count() > b.count(); });
  }

  void CountObstacle(const pb::PairState& state) {
    auto& obstacles = *all.mutable_pair_obstacles();
    const auto found = std::ranges::find(obstacles, state.obstacle(), &pb::Coverage::Obstacle::name);
    pb::Coverage::Obstacle& obstacle = found == obstacles.end() ? *obstacles.Add() : *found;
    obstacle.set_count(obstacle.count() + 1);
    if (obstacle.count() > 1) return;
    obstacle.set_name(state.obstacle());
    obstacle.set_reason(state.reason());
    obstacle.set_remedy(state.remedy());
    obstacle.set_example(fmt::format("{} -> {}", state.from(), state.to()));
  }

  pb::Coverage all;  // with only its pairs
};

void AddPairs(const Graph& graph, size_t limit, bool paused, pb::Coverage& coverage) {
  const pb::Coverage& all =
      paused ? graph.Derived<PairCoverage<true>>().all : graph.Derived<PairCoverage<false>>().all;
  *coverage.mutable_pair_counts() = all.pair_counts();
  *coverage.mutable_pair_obstacles() = all.pair_obstacles();
  const auto listed = static_cast<int>(std::min<size_t>(limit, all.open_pairs_size()));
  coverage.mutable_open_pairs()->Add(all.open_pairs().begin(), all.open_pairs().begin() + listed);
}

}  // namespace

pb::Coverage FindCoverage(const Graph& graph, size_t limit, bool paused) {
  pb::Coverage coverage;
  coverage.set_version(graph.map().version());
  coverage.set_services(graph.services().size());
  const pb::ClusterStatus::MapSummary& summary = graph.summary();
  coverage.set_calls(summary.calls());
  coverage.set_waits(summary.waits());
  if (summary.has_drives()) coverage.set_drives(summary.drives());
  coverage.set_seen(summary.seen());
  coverage.set_stale(summary.stale_calls());
  if (summary.has_proved_share()) coverage.set_explained_share(summary.proved_share());
  AddObstacles(graph, coverage);
  AddPairs(graph, limit, paused, coverage);

  const auto is_gap = [](const Channel& channel) { return !channel.traffic->expected(); };
  pb::Unknowns unknowns = FindUnknowns(graph, {.unexplained = is_gap}, limit);
  coverage.set_untested_count(unknowns.untested_count());
  coverage.set_unresolved_count(unknowns.unresolved_count());
  coverage.set_unexplained_count(unknowns.unexplained_count());
  coverage.mutable_untested()->Swap(unknowns.mutable_untested());
  coverage.mutable_unresolved()->Swap(unknowns.mutable_unresolved());
  coverage.mutable_unexplained()->Swap(unknowns.mutable_unexplained());
  coverage.mutable_notes()->Swap(unknowns.mutable_notes());
  size_t unrated = 0;
  for (const ServiceId id : graph.services())
    unrated += std::ranges::count_if(graph.Callees(id),
                                     [](const Call& call) { return !call.calls_per_s.bounded(); });
  if (unrated > 0 && coverage.has_explained_share())
    coverage.add_notes(
        fmt::format("The share of the traffic leaves out {} whose rate is unknown.", Count(unrated, "call")));
  return coverage;
}

}  // namespace ripplemap::query
