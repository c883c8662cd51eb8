#pragma once

#include <span>

#include "engine/depends/exchanges.h"

namespace ripplemap {

// The share of the calls that no request can have waited for, since all that were open when the call began
// were answered before its reply came. Both lists are by rising start, and complete up to `until`. `tick` is
// that of their clock.
float UnawaitedShare(std::span<const Exchange> requests, std::span<const Exchange> calls, float until,
                     Offset tick);

// How many requests can have waited for one of the calls, on average. Requests can share a call, so all count
// that were open when its reply came. But if each can have had a call of its own, those that are open only by
// chance are left out. It is at least 1.
float MostWaiters(std::span<const Exchange> requests, std::span<const Exchange> calls, float until);

}  // namespace ripplemap
