// The margins of the races.
#pragma once

#include <vector>

#include "engine/span/host_span.h"

namespace ripplemap {

// A sham leaves out one winner in this many, so marks must move more than that share of them. Queues and
// shared processors move a few of a neighbour's outputs without any door, and would otherwise add up.
inline constexpr int kHandicap = 16;
// If fewer of the outputs than this win the race, they may be those whose door went unrecorded.
inline constexpr double kLeastShareWinning = 1.0 / 32;
// Work in step with the requests is allowed for once it could make this share of the outputs.
inline constexpr double kGoodPart = 0.25;
inline constexpr double kStandardErrors = 2;
inline constexpr double kClearErrors = 3;  // for a check that nothing else backs up
// A client that has its answer may start its next call this long before its connection is seen to end.
inline constexpr Offset kClosingTime = kMillisecond;
// Company looks this far back for inputs in step with a request.
inline constexpr Offset kCompanyReach = 64 * kMillisecond;

inline const std::vector<Message>& Coming(const Channel& channel) {
  return channel.inbound ? channel.requests : channel.replies;
}

}  // namespace ripplemap
