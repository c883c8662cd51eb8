#pragma once

#include <cstdint>
#include <limits>

namespace ripplemap {

// Microseconds: a lag, or an instant counted from just before the span's first record.
using Offset = int32_t;
inline constexpr Offset kNever = std::numeric_limits<Offset>::max() / 2;

}  // namespace ripplemap
