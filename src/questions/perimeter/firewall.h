// A perimeter as rules on addresses, and what those rules do.
#pragma once

#include <string>
#include <vector>

#include "questions/perimeter/nftables.h"
#include "questions/perimeter/ruleset.h"
#include "questions/perimeter/verdicts.h"

namespace ripplemap::perimeter {

// Writes the rules and reads them back, so that each verdict comes from their text. Immutable.
class Firewall {
 public:
  // One way that a call may go. Either host may be kNoHost.
  struct Call {
    HostId client = kNoHost;
    HostId server = kNoHost;
    Destination to;
    Probe::Way leaving = Probe::kFromHost;
    Probe::Way arriving = Probe::kToHost;
  };

  // The perimeter must outlive it. Throws Error if the catalog lacks an address that it needs.
  explicit Firewall(const Perimeter& perimeter);

  const Perimeter& perimeter() const { return perimeter_; }
  const Verdicts& verdicts() const { return verdicts_; }

  // Throws Error if the rules would guard nothing, or nothing of a service that the request names.
  void RequireGuards() const;
  // A script for `nft -f`, which replaces the target's table in one step. Throws Undecided, unless it is for
  // a trial, or Error if the name is bad or the rules would guard nothing.
  std::string ToNftables(const Target& target) const;

  // Those of `sources` that get through the rules of both hosts.
  AddressSet Passed(const Call& call, AddressSet sources) const;
  // The hosts that guard the port at every address that they have.
  std::vector<HostId> HostsGuarding(const Destination& to) const;

 private:
  std::vector<Call> CallsTo(const Unproven& traffic) const;
  Passing LetsThrough(const Unproven& traffic) const;
  std::vector<std::string> Limits(const Target& target) const;

  const Perimeter& perimeter_;
  const Catalog& catalog_;
  const Ruleset rules_;
  const std::vector<Marks> marks_;  // by host
  const std::map<Destination, std::vector<HostId>> wildcards_;
  const bool needs_tracking_;
  const std::string why_unguarded_;
  const Verdicts verdicts_;
};

// The perimeter's answer, with the verdicts of its nftables rules if the map has the catalog for them.
pb::Perimeter AnswerByRules(const Perimeter& perimeter, size_t limit = query::kNoLimit);

}  // namespace ripplemap::perimeter
