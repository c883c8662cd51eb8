// A perimeter as rules on addresses, and what those rules do.
#pragma once

#include <string>
#include <vector>

#include "questions/perimeter/perimeter.h"
#include "questions/perimeter/ruleset.h"
#include "questions/traffic/traffic.h"

namespace ripplemap::perimeter {

// Writes the rules and reads them back, so that each verdict comes from their text. Immutable.
class Firewall {
 public:
  // The perimeter must outlive it. Throws Error if the catalog lacks an address that it needs.
  explicit Firewall(const Perimeter& perimeter);

  const Ruleset& rules() const { return rules_; }

  // A script for `nft -f`, the same for every host. It replaces the table "ripplemap_NAME" in one step.
  // Throws Error unless `name` is made of letters, digits and hyphens.
  std::string ToNftables(const std::string& name) const;

  // Must not outlive the firewall.
  Leaks leaks() const;

  // What the rules would have done to recorded traffic.
  pb::Perimeter::DryRun DryRun(const traffic::Traffic& traffic) const;

 private:
  // Either host may be kNoHost.
  struct Call {
    HostId client = kNoHost;
    HostId server = kNoHost;
    Destination to;
    bool routed = false;
  };

  // Those of `sources` that get through the rules of both hosts.
  AddressSet Passed(const Call& call, AddressSet sources) const;
  // Whether a limited host would stop the call if it came from one of its bridges.
  bool CutsIfForwarded(const Call& call, const Address& source) const;
  std::vector<Call> CallsTo(const Doubt& doubt) const;
  bool LetsThrough(const Doubt& doubt) const;
  // Those that may be one end of a channel. Containers on several hosts may have its address, so `recorders`
  // of that end come first.
  std::vector<HostId> HostsAt(const Address& address, const traffic::HostsByAddress& known,
                              const std::set<std::string>& recorders) const;
  // The ways that a recorded channel may have gone.
  std::vector<Call> CallsOf(const traffic::Channel& channel, const traffic::Traffic& traffic) const;
  void Describe(const traffic::Channel& channel, const Call& call, uint64_t connections,
                pb::Perimeter::DryRun::Blocked& out) const;

  const Perimeter& perimeter_;
  const Catalog& catalog_;
  Ruleset rules_;
  std::vector<Marks> marks_;  // by host
  HostId limited_ = kNoHost;  // any of those whose egress is limited, since all have the same limits
};

// The perimeter's answer, with the verdicts of its nftables rules if the map has the catalog for them.
pb::Perimeter AnswerByRules(const Perimeter& perimeter, size_t limit = query::kNoLimit);

inline constexpr char kDefaultRuleName[] = "perimeter";

// Throws Error unless `name` suits both an nftables table and a Kubernetes object.
void CheckRuleName(const std::string& name);

}  // namespace ripplemap::perimeter
