#include "questions/query/call_path.h"

#include <algorithm>
#include <deque>

namespace ripplemap::query {
namespace {

// It passes only the services in `allowed`, unless that is null.
std::vector<ServiceId> Search(const Graph& graph, ServiceId from, ServiceId to, Standing weakest,
                              const absl::flat_hash_set<ServiceId>* allowed) {
  absl::flat_hash_map<ServiceId, ServiceId> callers = {{from, from}};
  for (std::deque<ServiceId> queue = {from}; !queue.empty() && !callers.contains(to); queue.pop_front()) {
    for (const Call& call : graph.Callees(queue.front())) {
      if (call.standing <= weakest && (allowed == nullptr || allowed->contains(call.other)) &&
          callers.emplace(call.other, queue.front()).second)
        queue.push_back(call.other);
    }
  }
  if (from == to || !callers.contains(to)) return {};
  std::vector<ServiceId> path = {to};
  while (path.back() != from) path.push_back(callers.at(path.back()));
  return {path.rbegin(), path.rend()};
}

}  // namespace

ServiceSet Reach(const Graph& graph, std::span<const ServiceId> starts, Towards towards,
                 const std::function<bool(const Call&)>& passes) {
  ServiceSet reached(graph.size());
  for (const ServiceId id : starts) reached[id] = true;
  for (std::deque<ServiceId> queue(starts.begin(), starts.end()); !queue.empty(); queue.pop_front()) {
    const ServiceId id = queue.front();
    for (const Call& step : towards == Towards::kCallers ? graph.StepsInto(id) : graph.StepsFrom(id)) {
      if (!reached[step.other] && passes(step)) reached[queue.emplace_back(step.other)] = true;
    }
  }
  return reached;
}

std::vector<ServiceId> MembersOf(const Graph& graph, const ServiceSet& set) {
  std::vector<ServiceId> members;
  std::ranges::copy_if(graph.services(), std::back_inserter(members), [&](ServiceId id) { return set[id]; });
  return members;
}

std::vector<ServiceId> ShortestCallPath(const Graph& graph, ServiceId from, ServiceId to, Standing weakest) {
  absl::flat_hash_set<ServiceId> tied = {to};
  for (const Call& step : graph.StepsInto(to)) {
    if (!step.leap || step.waits() || step.traced) tied.insert(step.other);
  }
  std::vector<ServiceId> path = Search(graph, from, to, weakest, &tied);
  return path.empty() ? Search(graph, from, to, weakest, nullptr) : path;
}

}  // namespace ripplemap::query
