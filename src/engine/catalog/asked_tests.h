#pragma once

#include "plumbing/base/time.h"

namespace ripplemap {

// An operator can put a pair's test first for this long. Only the newest few come first, since with more none
// would.
inline constexpr Micros kLifeOfAskedTest = 10 * kMinute;
inline constexpr int kMostAskedTests = 8;

}  // namespace ripplemap
