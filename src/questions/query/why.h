#pragma once

#include <string>
#include <vector>

#include "proto/answers.pb.h"
#include "questions/query/graph.h"

namespace ripplemap::query {

// What the map says of one ordered pair, and on what evidence. `tests` are the pair's stored tests; those
// newer than the map are left out. Throws UnknownName.
pb::Why ExplainPair(const Graph& graph, const std::string& from, const std::string& to,
                    std::vector<pb::TestRecord> tests, bool paused = false);

}  // namespace ripplemap::query
