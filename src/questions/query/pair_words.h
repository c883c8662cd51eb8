#pragma once

#include <string>

#include "proto/answers.pb.h"

namespace ripplemap::query {

// Sets the reason, the remedy and the summary from the state's other fields. `entry` may be null. If not, it
// is the untested service that blocks the pair.
void AddWords(const pb::Untested* entry, pb::PairState& state);

// "40 seconds", "7 minutes" or "3 hours".
std::string RoughTime(double seconds);

}  // namespace ripplemap::query
