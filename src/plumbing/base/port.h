#pragma once

#include <cstdint>

namespace ripplemap {

// Whether kernels, with their default settings, may pick it for a client.
constexpr bool IsEphemeralPort(uint16_t port) { return port >= 32768; }

}  // namespace ripplemap
