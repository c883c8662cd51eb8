// Requests are counted in beats, which begin at the same times on every host.
#pragma once

#include <array>
#include <cstdint>

namespace ripplemap {

inline constexpr int kSpansOfBeat = 3;

// For each beat that one summary touches, from the earliest on.
using ByBeat = std::array<uint32_t, 5>;

}  // namespace ripplemap
