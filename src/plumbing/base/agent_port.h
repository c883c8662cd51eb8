#pragma once

#include <cstdint>

namespace ripplemap {

// Where agents serve their metrics, unless the cluster file says otherwise.
inline constexpr uint32_t kAgentMetricsPort = 7400;

}  // namespace ripplemap
