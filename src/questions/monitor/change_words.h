// An edge's change from its past, for people.
#pragma once

#include <string>

#include "proto/health.pb.h"

namespace ripplemap::monitor {

// "refused", "unanswered", "slow" or "stopped", or else empty.
std::string NameOf(pb::Change::Kind kind);
// Such as "calls take 120 ms, usually 2 ms".
std::string FiguresOf(const pb::Change& change);

}  // namespace ripplemap::monitor
