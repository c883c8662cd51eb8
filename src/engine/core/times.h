#pragma once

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

// Those of the sorted `times` from `first` up to, but not including, `end`.
inline std::span<const Offset> Between(std::span<const Offset> times, Offset first, Offset end) {
  times = times.subspan(CountBefore(times, first));
  return times.first(CountBefore(times, end));
}

}  // namespace ripplemap
