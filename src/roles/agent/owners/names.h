// The names by which a catalog can know a program that has no port.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace ripplemap {

struct Place {
  std::string unit;
  std::string container;
  std::string pod;                       // its UID
  std::vector<std::string> outer_units;  // those around `unit` or `container`
  std::vector<std::string> container_ids;
};

// `cgroups` names a process's cgroup, then that one's parent, and so on. `hostname` is the process's, if it
// differs from the host's, and else empty. It names only what has a container's cgroup or network.
Place PlaceOf(std::span<const std::string> cgroups, std::string_view hostname, bool own_network);

// The UID in the name of a pod's cgroup, if one of these is that; or "".
std::string PodOf(std::span<const std::string> cgroups);

// A name from the kernel, up to its first NUL. The kernel cuts names anywhere, and each byte of a broken
// letter becomes '?'.
std::string ReadName(std::span<const char> bytes);

}  // namespace ripplemap
