#pragma once

#include <vector>

#include "questions/query/graph.h"

namespace ripplemap::query {

// Communities are sets of services that call each other more than they call the rest. Returns, for each
// service, the member of its community that has the most edges. One graph always gives the same result.
std::vector<ServiceId> FindCommunities(const Graph& graph);

}  // namespace ripplemap::query
