// Writes a host's programs into the table of instances, and follows their limits from one name to the next.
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
  std::string last_name;              // the other one under which the same program has had a lease until now
  // It came together with its host's other programs, or a rule allows its port, unit or container. So it is
  // no new version of one.
  bool stands_apart = false;
  std::vector<Address> container_addresses;  // as in InstanceRow::container_sockets
  Micros listed_at = 0;                      // as in InstanceRow

  InstanceId key() const { return {service, program.program().unit(), program.program().container()}; }
};

// The name under which the program's calls are recorded while it is no service.
std::string SeenAs(const pb::Sighted& program);

// Whether the program is the one that the row stands for, or one of those, under whatever name.
bool IsProgramOf(const InstanceId& id, const InstanceRow& row, const Naming& naming);

// What the host's programs can't tell of the services that it has rows of.
struct Background {
  std::set<std::string> unseen;  // those that may still run there, though they are not among its programs
  // For each that is under a limit just now, on whatever host that arose: the names on which the limit rests.
  std::map<std::string, std::set<std::string>> limited_as;
};

// What those programs add to the rows that the host has.
HostInstances TracePrograms(const std::string& host, std::span<const Naming> namings,
                            const HostInstances& known, const Orders& orders,
                            const Background& background = {});

}  // namespace ripplemap::controller
