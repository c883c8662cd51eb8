#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "engine/catalog/instances.h"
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
  // Whether one rule both allows holds and has the program's own port, unit or container. A pattern may be
  // meant for other programs.
  bool AllowsByName(const std::string& host, const pb::Sighted& program) const;
  // The exemptions that fit none of a map's programs, as a misspelt one doesn't. A lease seldom has its
  // program's command, so a rule that names one is left out.
  std::vector<Rule> IdleExemptions(const pb::Catalog& published) const;
  // Whether an exemption is meant for this very host, whatever runs there so far.
  bool ExemptsOn(const std::string& host) const;
  // Whether some exemption names no host, so that a program may fit it on any.
  bool ExemptsAnywhere() const { return exempts_anywhere_; }
  // Whether an exemption may fit a program of which only its lease's traces are known.
  bool MayExempt(const std::string& host, const Traces& leased) const;
  // The positions of the exemptions that fit. Unlike other rules, they go by all of a program's traces.
  std::vector<int> ExemptionsOf(const std::string& host, const Traces& traces) const;
  const Rule& at(int position) const { return catalog_.adopt(position); }
  uint32_t version() const { return catalog_.version(); }

 private:
  // The positions of the rules that may fit, last first.
  std::set<int, std::greater<>> Candidates(const std::string& host, const Traces& traces) const;

  const pb::Catalog& catalog_;
  // Positions, by the one thing that a program must have for the rule to fit; "" if there is none.
  absl::flat_hash_map<std::string, std::vector<int>> by_key_;
  bool exempts_anywhere_ = false;
};

// What a program must have for the rule to fit, in words.
std::string SubjectOf(const AdoptionRules::Rule& rule);

// Whether a catalog's unit, container or command names the program.
bool Names(const pb::Catalog::Program& listed, const pb::Sighted& program);
// Whether it fits any of the traces.
bool MayName(const pb::Catalog::Program& listed, const Traces& traces);

Traces TracesOf(const pb::Sighted& program);
// As much as a lease tells of its program.
pb::Sighted ProgramOf(const pb::WorkloadInstance& instance);

}  // namespace ripplemap::controller
