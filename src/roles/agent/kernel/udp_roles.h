#pragma once

#include <filesystem>

#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// Passes on to the next agent which end serves each lasting UDP flow, since it won't see how they began. The
// file is a version number and then the entries of the map `udp_roles`.
class UdpRoles {
 public:
  // Fills the map from the file, if there is a sound one. `programs` must outlive this.
  UdpRoles(const Programs& programs, std::filesystem::path file);

  // A failure is only logged: it leaves those flows in doubt.
  void Save();

 private:
  BpfMap<Tuple, bool> roles_;
  std::filesystem::path file_;
};

}  // namespace ripplemap
