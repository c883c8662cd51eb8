#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "engine/catalog/catalog.h"
#include "proto/plan.pb.h"

namespace ripplemap::controller {

// What an exempt host's agent last told of its addresses.
struct ToldAddresses {
  std::vector<Address> addresses;
  Micros unheard_since = 1;  // as in HostPlan; 0 while the agent goes on telling them
};
using ToldByHost = std::map<std::string, ToldAddresses>;

// What the policy and the paused sites allow, by ID.
class PlanLimits {
 public:
  // Each plan lists the addresses of all hosts with an exempt service. If there are more than an agent can
  // keep, it holds no request.
  static constexpr size_t kMostSparedAddresses = 16000;
  static constexpr size_t kMostToldPods = 1000;

  PlanLimits() = default;
  // `catalog` must outlive the limits. Nobody holds the exchanges of the instances on `changing_holder`.
  PlanLimits(const Catalog& catalog, const pb::Policy& policy, const std::set<std::string>& paused_sites,
             const ToldByHost& told = {}, std::set<HostId> changing_holder = {});

  // Lowers the plan's budgets, and removes the rules that would delay an exempt service's requests or calls,
  // that are not for the host to follow, or whose effects nobody would analyse. Its IDs must be in the
  // catalog. It also stops the following of threads in a pause, and of an exempt service's.
  void Apply(pb::HostPlan& plan) const;
  // Whether Apply would leave every plan as it is.
  bool AllowAll() const { return allow_all_; }
  // Whether Apply does the same in both, which differ only in their leases.
  bool CutLike(const PlanLimits& other) const;

 private:
  // The strictest limit of the names that the service's instances on the host have been given, but have yet
  // to be reported under.
  uint32_t LimitOfHeirs(HostId host, ServiceId service) const;
  void LimitCalls(pb::HostPlan& plan) const;
  void StopFollowing(pb::HostPlan& plan) const;
  void SpareExemptCallers(pb::HostPlan& plan) const;

  const Catalog* catalog_ = nullptr;
  bool allow_all_ = true;
  std::vector<uint32_t> budget_ppm_;  // by service
  std::vector<bool> exempt_;          // likewise
  std::vector<bool> paused_;          // by host
  std::set<HostId> spared_;           // where an exempt service runs
  std::set<HostId> unheard_;          // whose adopted programs may be others by now, or under other rules
  std::set<HostId> changing_holder_;
  std::map<std::pair<HostId, ServiceId>, uint32_t> limits_of_heirs_;
  std::optional<std::string> spared_addresses_ = "";  // theirs, packed; nothing if there are too many
  // The same for the nodes of a cluster in which some of them are other pods', by its source.
  std::map<std::string, std::string, std::less<>> spared_in_cluster_;
  std::string doubts_;  // a HostPlan with the rest of what all plans say of clients
};

// Where an exempt service runs, other than in pods. Every node has exempt pods, so those are spared by
// address.
std::set<HostId> ExemptHosts(const Catalog& catalog, const pb::Policy& policy);

// Leaves an instance that holds nothing, but still earns budget.
void ClearRules(pb::InstancePlan& instance);

}  // namespace ripplemap::controller
