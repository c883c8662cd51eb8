#pragma once

#include <cstdint>

namespace ripplemap {

// HostPlan.channel_limit, for an outbound channel. A service has many of those, while its one channel of
// requests is an input for them all.
constexpr uint32_t LimitOfCalls(uint32_t channel_limit) { return channel_limit - channel_limit / 5 * 3; }

}  // namespace ripplemap
