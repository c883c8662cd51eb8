#pragma once

#include <string_view>

#include "plumbing/base/time.h"

namespace ripplemap {

// Most of a host's records leave with its seal. Hosts take their turns over this long, or a whole span of the
// site's records would reach the collectors in one instant. A longer time would put off every proof.
inline constexpr Micros kSealSpread = 1500 * kMillisecond;

// From a span's end until that host seals it: kSealGrace, and less than kSealSpread more.
Micros SealDelay(std::string_view host);

}  // namespace ripplemap
