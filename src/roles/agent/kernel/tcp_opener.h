#pragma once

#include <cstdint>
#include <string_view>

namespace ripplemap {

// Whether an established TCP socket was surely accepted, even if its listener has closed. `info` is the
// kernel's tcp_info for it, and `queued` the bytes that were written and are not yet acknowledged.
bool WasAccepted(std::string_view info, uint32_t queued);

}  // namespace ripplemap
