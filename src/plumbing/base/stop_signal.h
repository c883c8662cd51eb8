#pragma once

#include <stop_token>

namespace ripplemap {

// From the first call on, SIGINT, SIGTERM and SIGHUP no longer end the process, but request a stop on the
// returned token. SIGPIPE is ignored.
std::stop_token StopOnSignal();

// Blocks until a stop is requested.
void WaitForStop(const std::stop_token& stop);

}  // namespace ripplemap
