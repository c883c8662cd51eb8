#pragma once

#include <string>

#include "proto/answers.pb.h"

namespace ripplemap::query {

// Sets the reason, the remedy and the summary from the state's other fields. `entry` may be null. If not, it
// is the untested service that blocks the pair.
void AddWords(const pb::Untested* entry, pb::PairState& state);

// Sets only the summary.
void AddSummary(pb::PairState& state);
// What to say of a pair that an operator has asked about, while its only result is from before that.
pb::PairState AwaitingRetest(const pb::PairState& earlier);

// "40 seconds", "7 minutes" or "3 hours".
std::string RoughTime(double seconds);

}  // namespace ripplemap::query
