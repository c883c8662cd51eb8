#pragma once

#include <map>
#include <vector>

#include "roles/agent/threads/timed_trace.h"

namespace ripplemap {

// What following threads gave in one span. Owners go by the kernel's IDs.
struct FollowedSpan {
  std::map<uint32_t, Offset> until;  // as Owner::followed_until
  std::vector<TimedTrace> traces;    // some may be of other times
};

}  // namespace ripplemap
