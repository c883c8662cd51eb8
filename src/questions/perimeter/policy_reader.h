// Reads what a perimeter's Kubernetes policies allow.
#pragma once

#include <string>
#include <vector>

#include "questions/perimeter/address_set.h"
#include "questions/perimeter/pods.h"

namespace ripplemap::perimeter {

struct Ports {
  std::string protocol;  // empty for all
  std::string name;      // empty unless the port is given by name
  int first = 0;
  int last = UINT16_MAX;

  bool Include(const Ports& other) const;
  std::string ToString() const;
};

// Each of the peers may use these ports.
struct Grant {
  Ports ports;
  std::vector<Pods> pods;
  AddressSet addresses;
};

// One direction of a policy, for some of the pods that it selects.
struct Policy {
  std::string service;
  Pods target;
  bool egress = false;
  std::vector<Grant> grants;
};

// The policies of the perimeter `name`. One that names no namespace is taken to be in that of its service's
// policy in `applied`. Throws Error if the text has a selector or a peer that it can't understand.
std::vector<Policy> ReadPolicies(const std::string& text, const std::string& name,
                                 const std::vector<Policy>& applied = {});

}  // namespace ripplemap::perimeter
