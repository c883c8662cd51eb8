// Follows a host's programs from one name to the next.
#pragma once

#include <span>

#include "roles/controller/limits/limits.h"

namespace ripplemap::controller {

// A program in a host's survey, and the service that it now is.
struct Naming {
  pb::Sighted program;
  std::string service;
  std::set<std::string> other_names;  // that it would have but for a rule, or for a namesake
  bool is_new = false;                // under this name, or at one of its ports
  // Its host's services that had a limit when it first ran. It may yet turn out to replace one.
  std::set<std::string> elders;

  Footprint::Key key() const { return {service, program.program().unit(), program.program().container()}; }
};

// What those programs add to the footprints that the host has.
HostFootprints TracePrograms(const std::string& host, std::span<const Naming> namings,
                             const HostFootprints& known, const Orders& orders);

}  // namespace ripplemap::controller
