#pragma once

#include <functional>

#include "mesh/faults/history/history.h"

namespace ripplemesh {

inline constexpr Micros kRecoveryLimit = ripplemap::kMinute;

// Calls `attempt`, which throws Error while something is wrong, until it has passed `times` times in a row.
// If that takes over kRecoveryLimit, it records why and returns false.
bool AwaitRecovery(HistoryWriter& history, const std::function<void()>& attempt, int times = 1);

}  // namespace ripplemesh
