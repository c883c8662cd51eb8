#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "engine/span/message.h"

namespace ripplemap {

// How many of the sorted `times` are before `limit`. It has no branch to mispredict, which makes it about
// three times as fast as std::lower_bound, and the engine spends much of its time here.
inline size_t CountBefore(std::span<const Offset> times, Offset limit) {
  if (times.empty()) return 0;
  size_t first = 0;
  for (size_t left = times.size(); left > 1; left -= left / 2)
    first += times[first + left / 2 - 1] < limit ? left / 2 : 0;
  return first + (times[first] < limit ? 1 : 0);
}

// The same for several limits, each of which it replaces with its count. One search mostly waits for its own
// last step, so these take turns.
template <size_t kCount>
void CountBeforeEach(std::span<const Offset> times, std::array<Offset, kCount>& limits) {
  std::array<uint32_t, kCount> firsts{};
  for (size_t left = times.size(); left > 1; left -= left / 2) {
    const uint32_t half = left / 2;
    for (size_t i = 0; i < kCount; ++i) firsts[i] += half * uint32_t{times[firsts[i] + half - 1] < limits[i]};
  }
  for (size_t i = 0; i < kCount; ++i)
    limits[i] = static_cast<Offset>(firsts[i]) + (!times.empty() && times[firsts[i]] < limits[i] ? 1 : 0);
}

// Those of the sorted `times` from `first` up to, but not including, `end`.
inline std::span<const Offset> Between(std::span<const Offset> times, Offset first, Offset end) {
  times = times.subspan(CountBefore(times, first));
  return times.first(CountBefore(times, end));
}

}  // namespace ripplemap
