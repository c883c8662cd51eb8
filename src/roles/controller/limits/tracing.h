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
  // It came together with its host's other programs, or a rule allows its port, unit or container. So it is
  // no new version of one.
  bool stands_apart = false;

  Footprint::Key key() const { return {service, program.program().unit(), program.program().container()}; }
};

// The name of a program for which no rule has one. That is its own, unless other hosts have given that to an
// unrelated program. `namesakes` has the traces of all that have had its own.
std::string DistinctName(const pb::Sighted& program, const HostFootprints& known, const Traces& namesakes);

// What those programs add to the footprints that the host has. `unseen` has the services that may still run
// there, though they are not among them.
HostFootprints TracePrograms(const std::string& host, std::span<const Naming> namings,
                             const HostFootprints& known, const Orders& orders,
                             const std::set<std::string>& unseen = {});

}  // namespace ripplemap::controller
