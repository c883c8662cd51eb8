// An edge's change from its past, for people.
#pragma once

#include <string>

#include "proto/health.pb.h"
#include "questions/query/graph.h"

namespace ripplemap::monitor {

// "refused", "unanswered", "slow" or "stopped", or else empty.
std::string NameOf(pb::Change::Kind kind);
// Such as "a reply takes 120 ms, usually 2 ms".
std::string FiguresOf(const pb::Change& change);
// What the map shows of a caller's wait: "proved", "traced", "none" or "unknown". `step` may be null.
std::string BasisOfWait(const query::Call* step);

}  // namespace ripplemap::monitor
