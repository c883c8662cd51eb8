#pragma once

#include "roles/agent/threads/follower.h"

namespace ripplemap {

// Times some system calls of this process with no hooks, while another process is followed, and while it is.
void PrintCostOfFollowing(const FollowedProcess& self);

}  // namespace ripplemap
