#pragma once

#include <string>

#include "proto/answers.pb.h"
#include "questions/query/graph.h"

namespace ripplemap::query {

// One service with its proved and seen calls and its `precedes` edges, at most `limit` in a list. Throws
// UnknownName.
pb::ServiceView ViewService(const Graph& graph, const std::string& name, size_t limit);

}  // namespace ripplemap::query
