#pragma once

#include <sys/socket.h>

#include <array>
#include <vector>

#include "plumbing/base/descriptor.h"
#include "roles/agent/threads/follower.h"

namespace ripplemap {

struct LocalProcesses {
  FollowedProcess self;
  std::vector<FollowedProcess> in_other_cgroups;
};

// Those of the caller's network namespace.
LocalProcesses ListProcesses();

// A TCP connection's client and server.
std::array<Descriptor, 2> ConnectOverLoopback(int family = AF_INET, int backlog = 1);

}  // namespace ripplemap
