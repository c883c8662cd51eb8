#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "proto/membership.pb.h"

namespace ripplemap::controller {

// A catalog's rules for adoption, indexed, since a CMDB gives one for each instance.
class AdoptionRules {
 public:
  using Rule = pb::Catalog::AdoptionRule;

  // The catalog must outlive this.
  explicit AdoptionRules(const pb::Catalog& catalog);

  // What the rules that fit say together, or nothing if none does. For each field and label the first to set
  // it counts, but an exemption counts wherever it stands. Its name has {host} and {name} filled in.
  std::optional<Rule> Judge(const std::string& host, const pb::Sighted& program) const;
  // The exemptions that fit none of these instances, as a misspelt one doesn't. A lease seldom has its
  // program's command, so a rule that names one is left out.
  std::vector<Rule> IdleExemptions(const pb::Leases& leases) const;
  // Whether an exemption is meant for this very host, whatever runs there so far.
  bool ExemptsOn(const std::string& host) const;
  // The positions of the exemptions that fit.
  std::vector<int> ExemptionsOf(const std::string& host, const pb::Sighted& program) const;

 private:
  std::set<int, std::greater<>> Fitting(const std::string& host, const pb::Sighted& program) const;

  const pb::Catalog& catalog_;
  // Positions, by the one thing that a program must have for the rule to fit; "" if there is none.
  absl::flat_hash_map<std::string, std::vector<int>> by_key_;
};

// What a program must have for the rule to fit, in words.
std::string SubjectOf(const AdoptionRules::Rule& rule);

// Whether a catalog's unit, container or command names the program.
bool Names(const pb::Catalog::Program& listed, const pb::Sighted& program);

}  // namespace ripplemap::controller
