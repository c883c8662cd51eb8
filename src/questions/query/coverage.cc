#include "questions/query/coverage.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "questions/query/outlook.h"
#include "questions/query/pair_state.h"
#include "questions/source/map_summary.h"

namespace ripplemap::query {
namespace {

void AddObstacles(const Graph& graph, const HoldStops& stops, pb::Coverage& coverage) {
  auto& obstacles = *coverage.mutable_obstacles();
  for (const Channel& channel : graph.unexplained()) {
    if (channel.traffic->expected()) continue;
    const Outlook outlook = OutlookOf(graph, channel);
    // An end may be untested only until its hosts make holds again.
    if (outlook.obstacle.empty() || (outlook.obstacle == kNeitherEnd && stops.Concerns(graph, channel))) {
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
      if (state.state() == kBlocked || state.state() == kTesting) {
        *all.add_open_pairs() = std::move(state);
      } else {
        ++(*all.mutable_pair_counts())[state.state()];
      }
    }
  }

  pb::Coverage all;  // with only its open pairs, and the counts of the others
};

void CountObstacle(const pb::PairState& state, pb::Coverage& coverage) {
  auto& obstacles = *coverage.mutable_pair_obstacles();
  const auto found = std::ranges::find(obstacles, state.obstacle(), &pb::Coverage::Obstacle::name);
  pb::Coverage::Obstacle& obstacle = found == obstacles.end() ? *obstacles.Add() : *found;
  obstacle.set_count(obstacle.count() + 1);
  if (obstacle.count() > 1) return;
  obstacle.set_name(state.obstacle());
  obstacle.set_reason(state.reason());
  obstacle.set_remedy(state.remedy());
  obstacle.set_example(fmt::format("{} -> {}", state.from(), state.to()));
}

void AddPairs(const Graph& graph, size_t limit, bool paused, const HoldStops& stops, pb::Coverage& coverage) {
  const pb::Coverage& all =
      paused ? graph.Derived<PairCoverage<true>>().all : graph.Derived<PairCoverage<false>>().all;
  *coverage.mutable_pair_counts() = all.pair_counts();
  std::vector<const pb::PairState*> open;
  std::deque<pb::PairState> stopped;
  for (const pb::PairState& mapped : all.open_pairs()) {
    std::optional<pb::PairState> blocked = stops.Block(graph, mapped);
    const pb::PairState& state = blocked ? stopped.emplace_back(*std::move(blocked)) : mapped;
    ++(*coverage.mutable_pair_counts())[state.state()];
    if (state.state() == kBlocked) CountObstacle(state, coverage);
    open.push_back(&state);
  }
  std::stable_partition(open.begin(), open.end(),
                        [](const pb::PairState* state) { return state->state() == kBlocked; });
  std::stable_sort(coverage.mutable_pair_obstacles()->begin(), coverage.mutable_pair_obstacles()->end(),
                   [](const auto& a, const auto& b) { return a.count() > b.count(); });
  open.resize(std::min(limit, open.size()));
  for (const pb::PairState* state : open) *coverage.add_open_pairs() = *state;
}

}  // namespace

pb::Coverage FindCoverage(const Graph& graph, size_t limit, bool paused, const HoldStops& stops) {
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
  AddObstacles(graph, stops, coverage);
  AddPairs(graph, limit, paused, stops, coverage);

  const auto is_gap = [](const Channel& channel) { return !channel.traffic->expected(); };
  pb::Unknowns unknowns = FindUnknowns(graph, {.unexplained = is_gap}, limit);
  coverage.set_untested_count(unknowns.untested_count());
  coverage.set_unresolved_count(unknowns.unresolved_count());
  coverage.set_unexplained_count(unknowns.unexplained_count());
  coverage.mutable_untested()->Swap(unknowns.mutable_untested());
  stops.Explain(graph, *coverage.mutable_untested());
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
