// A perimeter as rules on addresses. The rule file and the dry run both come from this one form.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "questions/perimeter/perimeter.h"
#include "questions/traffic/traffic.h"

namespace ripplemap::perimeter {

struct Family;

// Limits new TCP connections, and new UDP flows to listeners that the catalog says are UDP.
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
  enum class Verdict { kUntouched, kAllowed, kBlocked };

  void Guard(ServiceId id, HostId host);
  void AddEgress();
  std::string Sets(const Family& family) const;
  ServiceId ServiceAt(const traffic::Channel& channel, const traffic::Traffic& traffic) const;
  Verdict Judge(const traffic::Channel& channel, ServiceId service) const;

  const Perimeter& perimeter_;
  const Catalog& catalog_;
  AddressSet trusted_;  // hosts that run a service inside
  std::map<Destination, ServiceId> guarded_;
  std::set<ServiceId> guarded_udp_;
  std::set<ServiceId> in_containers_;
  std::map<ServiceId, AddressSet> allowed_;
  AddressSet sealed_;                // hosts that run only services inside, if egress is limited
  std::set<Destination> forbidden_;  // to those hosts
};

inline constexpr char kDefaultRuleName[] = "perimeter";

// Throws Error unless `name` suits both an nftables table and a Kubernetes object.
void CheckRuleName(const std::string& name);

}  // namespace ripplemap::perimeter
