#pragma once

#include <cstdint>
#include <string_view>

namespace ripplemap {

// Whether a TCP socket was surely accepted, even if its listener has closed. `info` is the
// kernel's tcp_info for it, and `queued` the bytes that were written and are not yet acknowledged.
// `has_shut_down` says that it has sent a FIN, and that this was acknowledged.
bool WasAccepted(std::string_view info, uint32_t queued, bool has_shut_down);

}  // namespace ripplemap
