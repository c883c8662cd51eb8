#pragma once

#include <optional>

#include "mesh/deploy/crew.h"
#include "mesh/lab/cgroups.h"
#include "mesh/lab/network.h"

namespace ripplemesh {

// What keeps a host's processes apart.
enum class Isolation {
  kNone,        // all share the lab's own cgroup
  kCgroups,     // each has a cgroup, as a systemd unit has
  kContainers,  // each with a service is also behind its host's bridge and NAT, with its ports published
};

// Puts a lab's services and clients into cgroups and containers, whose names say nothing of what they hold.
class Isolator {
 public:
  // `network` must outlive it, and the processes must end before it does. Throws Error.
  Isolator(Isolation isolation, Network& network);

  // The command that runs a process on a host. `ports` are those of its services. Throws Error.
  Crew::Command Place(const std::string& host, const std::vector<uint16_t>& ports, Crew::Command command);

 private:
  const Isolation isolation_;
  Network& network_;
  std::optional<Cgroups> cgroups_;
  uint32_t placed_ = 0;
};

}  // namespace ripplemesh
