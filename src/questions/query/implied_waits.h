#pragma once

#include <utility>
#include <vector>

#include "questions/query/graph.h"

namespace ripplemap::query {

// If A depends on D, and every chain of calls from A to D has a certain call, then the delay came through
// that call, and so its caller waits. Returns such calls as their callers and callees, with repeats. It reads
// only the graph's steps and unexplained traffic.
std::vector<std::pair<ServiceId, ServiceId>> FindImpliedWaits(const Graph& graph);

}  // namespace ripplemap::query
