#pragma once

#include "engine/span/call_trace.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// A row before it is placed in a span. Its owners are the IDs under which their processes are followed.
struct TimedTrace {
  Micros base = 0;  // by the monotonic clock. The row's offsets count from here, and its `replied` is 0
  CallTrace row;
};

}  // namespace ripplemap
