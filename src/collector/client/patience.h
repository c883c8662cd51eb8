#pragma once

#include <algorithm>

#include "base/time.h"

// When an agent gives up on a collector that owes it an answer. Leaving means sending its batches again,
// which would add to an overload. So it first asks another, and leaves only for one that is clearly quicker.
namespace ripplemap::patience {

inline constexpr Micros kLeast = kSecond;
inline constexpr Micros kLongestPause = 4 * kSecond;

// `delay` is the time that the other took to answer, plus the wait that it reported.
constexpr bool ShouldLeave(Micros silence, Micros delay) { return silence > std::max(kLeast, 2 * delay); }
// For the host's preferred collector. Well within what would make the agent leave it again.
constexpr bool ShouldReturn(Micros delay) { return delay < kLeast / 4; }

// How long the other has to answer. Later than `silence` from now, no answer could make the agent leave.
constexpr Micros TimeToAnswer(Micros silence) { return std::min(silence, kLongestPause); }
// From an answer that was no better, or a refusal, until the next collector is asked.
constexpr Micros Pause(Micros silence) { return std::min(silence / 4, kLongestPause); }

}  // namespace ripplemap::patience
