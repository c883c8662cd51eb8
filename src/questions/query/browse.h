// Views for finding one's way around a map.
#pragma once

#include <string>

#include "proto/answers.pb.h"
#include "questions/query/graph.h"

namespace ripplemap::query {

// One service with its proved and seen calls and its `precedes` edges, at most `limit` in a list. Throws
// UnknownName.
pb::ServiceView ViewService(const Graph& graph, const std::string& name, size_t limit);

// Services grouped by "service" (only if they are few), "community", "site" or "label:KEY", with the calls
// between groups. An empty `by` picks the grouping that is easiest to take in. Throws UnknownName.
pb::Overview ViewOverview(const Graph& graph, const std::string& by);

}  // namespace ripplemap::query
