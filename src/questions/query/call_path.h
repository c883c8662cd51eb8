#pragma once

#include <vector>

#include "questions/query/graph.h"

namespace ripplemap::query {

// The shortest chain of calls that stand at least so well, with both its ends. Empty if there is none.
std::vector<ServiceId> ShortestCallPath(const Graph& graph, ServiceId from, ServiceId to, Standing weakest);

}  // namespace ripplemap::query
