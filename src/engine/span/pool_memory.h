#pragma once

#include <algorithm>

#include "plumbing/base/time.h"

namespace ripplemap {

// A connection that lasts this long may be a pooled one.
inline constexpr uint32_t kLongerThanARequestUs = kSecond;

// Whether connections that were seen to stay open, from `first` to `last`, still count as a pool. A stall
// keeps ordinary requests open too, so they are remembered only about as long as they were seen.
inline bool PoolRemembered(Micros first, Micros last, Micros now) {
  return now - last <= std::clamp(last - first, kMinute, kHour);
}

}  // namespace ripplemap
