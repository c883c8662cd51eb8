#pragma once

#include <optional>
#include <string>

#include "proto/answers.pb.h"
#include "questions/query/graph.h"

namespace ripplemap::query {

// Services in groups, with the calls between groups, and the inside of the one that is `opened`. `by` is as
// in grouping.h, or empty for the default. Throws UnknownName.
pb::Overview ViewOverview(const Graph& graph, const std::string& by,
                          const std::optional<std::string>& opened = std::nullopt);

}  // namespace ripplemap::query
