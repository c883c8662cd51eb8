#pragma once

#include <string>

#include "proto/evidence.pb.h"
#include "proto/map.pb.h"

namespace ripplemap::query {

// What a stored test did and showed, in a few plain sentences.
std::string ExplainTest(const pb::TestRecord& test);

// Why a claim left the map, given the `grounds` of its removal, as a clause.
std::string ExplainGrounds(std::string_view grounds);
// Of a `depends` edge, with its interval.
std::string GainText(const pb::Edge& edge);

}  // namespace ripplemap::query
