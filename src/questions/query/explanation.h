#pragma once

#include <string>

#include "proto/evidence.pb.h"

namespace ripplemap::query {

// What a stored test did and showed, in a few plain sentences.
std::string ExplainTest(const pb::TestRecord& test);

}  // namespace ripplemap::query
