// Reads back the rules that this library writes. It looks at the rules themselves, so that it sees clients
// that were added by hand, but it is no general parser of either language.
#pragma once

#include <map>
#include <set>
#include <string>

#include "engine/catalog/catalog.h"
#include "questions/perimeter/address_set.h"

namespace ripplemap::perimeter {

struct Subject {
  std::string service;  // empty for nftables' egress rules, which are the same for all
  bool egress = false;

  friend auto operator<=>(const Subject&, const Subject&) = default;
};

struct Rule {
  AddressSet addresses;
  std::set<std::string> openings;  // the pods and ports that a policy allows
  std::set<std::string> guarded;   // the sockets that nftables checks; the others are open
};

using Rules = std::map<Subject, Rule>;

// Each throws Error if `text` has no rules called `name`. The catalog names chains that have no comment.
Rules ReadNftables(const std::string& text, const std::string& name, const Catalog& catalog);
Rules ReadPolicies(const std::string& text, const std::string& name);

}  // namespace ripplemap::perimeter
