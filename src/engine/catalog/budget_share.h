// The share of a service's requests that may be held, as people write it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace ripplemap {

inline constexpr uint32_t kFullBudgetPpm = 20'000;
inline constexpr double kPpmPerPercent = 10'000;

// Reads "exempt", "full" or a share such as "0.5%", as parts per million. Throws Error, naming `field`.
uint32_t ParseBudgetShare(std::string_view field, const std::string& share);

}  // namespace ripplemap
