// A perimeter as rules on addresses. The rule file and the dry run both come from this one form.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "questions/perimeter/perimeter.h"
#include "questions/traffic/traffic.h"

namespace ripplemap::perimeter {

class Firewall {
 public:
  // The perimeter must outlive it. Throws Error if the catalog lacks an address that it needs.
  explicit Firewall(const Perimeter& perimeter);

  // A script for `nft -f`, the same for every host. It replaces the table "ripplemap_NAME" in one step.
  // Throws Error unless `name` is made of letters, digits and hyphens.
  std::string ToNftables(const std::string& name) const;

  // What the rules would have done to recorded traffic.
  pb::Perimeter::DryRun DryRun(const traffic::Traffic& traffic) const;

 private:
  using Endpoint = std::pair<Address, uint16_t>;
  enum class Verdict { kUntouched, kAllowed, kBlocked };

  void AddEgress();
  Verdict Judge(const traffic::Channel& channel) const;

  const Perimeter& perimeter_;
  std::set<Address> trusted_;  // hosts that run a service inside
  std::map<Endpoint, ServiceId> guarded_;
  std::map<ServiceId, std::set<Address>> allowed_;
  std::set<Address> sealed_;      // hosts that run only services inside, if egress is limited
  std::set<Endpoint> forbidden_;  // to those hosts
};

inline constexpr char kDefaultRuleName[] = "perimeter";

// Throws Error unless `name` suits both an nftables table and a Kubernetes object.
void CheckRuleName(const std::string& name);

}  // namespace ripplemap::perimeter
