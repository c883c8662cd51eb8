#include "questions/query/call_path.h"

#include <deque>

namespace ripplemap::query {

std::vector<ServiceId> ShortestCallPath(const Graph& graph, ServiceId from, ServiceId to, Standing weakest) {
  absl::flat_hash_map<ServiceId, ServiceId> callers = {{from, from}};
  for (std::deque<ServiceId> queue = {from}; !queue.empty() && !callers.contains(to); queue.pop_front()) {
    for (const Call& call : graph.Callees(queue.front())) {
      if (call.standing <= weakest && callers.emplace(call.other, queue.front()).second)
        queue.push_back(call.other);
    }
  }
  if (from == to || !callers.contains(to)) return {};
  std::vector<ServiceId> path = {to};
  while (path.back() != from) path.push_back(callers.at(path.back()));
  return {path.rbegin(), path.rend()};
}

}  // namespace ripplemap::query
