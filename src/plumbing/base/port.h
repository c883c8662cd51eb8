#pragma once

#include <cstdint>

namespace ripplemap {

inline constexpr uint16_t kFirstEphemeralPort = 32768;

// Whether kernels, with their default settings, may pick it for a client.
constexpr bool IsEphemeralPort(uint16_t port) { return port >= kFirstEphemeralPort; }

}  // namespace ripplemap
