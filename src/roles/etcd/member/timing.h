// How a running etcd is watched.
#pragma once

#include "plumbing/base/time.h"

namespace ripplemap {

inline constexpr Micros kPollPeriod = 100 * kMillisecond;
inline constexpr Micros kCallTimeout = 2 * kSecond;
inline constexpr Micros kComparisonPeriod = 10 * kSecond;
inline constexpr Micros kFailedStart = 5 * kSecond;  // etcd that ends sooner has failed to start
inline constexpr Micros kStuck = kMinute;

}  // namespace ripplemap
