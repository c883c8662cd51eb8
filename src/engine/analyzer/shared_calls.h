#pragma once

#include <span>

#include "engine/depends/exchanges.h"

namespace ripplemap {

// Requests can share a call, by joining one that is under way or by filling a batch. No link shows that, but
// more requests are then open when the reply comes than chance explains.
//
// Returns how many requests may have waited for one of the calls, on average, which is at least 1. Where the
// records couldn't show sharing, all count that were open. Both lists are by rising start, and complete up to
// `until`.
float MostWaiters(std::span<const Exchange> requests, std::span<const Exchange> calls, float until);

}  // namespace ripplemap
