// The one place that says which limits an adopted program is under. It goes by the table of instances,
// whose rows only grow, so nothing but a change of the rules or of the policy can widen its answer.
#pragma once

#include <functional>

#include "engine/catalog/budget_share.h"
#include "engine/catalog/instances.h"
#include "proto/plan.pb.h"
#include "roles/controller/limits/rules.h"

namespace ripplemap::controller {

// The services of which a rule exempts an instance, on any host.
std::set<std::string> ExemptByRules(const InstanceTable& table, const AdoptionRules& rules);

// All that operators have said. Its parts must outlive it.
struct Orders {
  const AdoptionRules& rules;
  const pb::Policy& policy;
  const std::set<std::string>& exempt;  // as ExemptByRules gives them
};

struct Limit {
  uint32_t budget_ppm = kFullBudgetPpm;
  // The same without the policy's entry for the service's own name, which an operator may lift at any moment.
  uint32_t imposed_ppm = kFullBudgetPpm;
  std::set<std::string> inherited_from;

  void Tighten(const Limit& other);
  friend bool operator==(const Limit&, const Limit&) = default;
};

// By service, for those that have run on the host and have less than the full budget.
std::map<std::string, Limit> LimitsOn(const std::string& host, const HostInstances& rows,
                                      const Orders& orders);

// The same for whole services, each of which is under the strictest limit of its instances.
std::map<std::string, Limit> LimitsIn(const InstanceTable& table, const AdoptionRules& rules,
                                      const pb::Policy& policy);

// What its source imposes on a service under that policy, however soon the leader sees it. `published` gives
// a catalog with leases, and is called only for a service that has no rows.
Limit ImposedOn(const std::string& service, const pb::Policy& policy, const pb::Catalog& catalog,
                const std::function<pb::Catalog()>& published);

// Drops the rows of retired hosts and services, those that a listed service no longer needs, and stopped ones
// of an adopted service that has had over kMostWorkloads on one host. Any on which a limit or a renaming
// rests stay.
inline constexpr size_t kMostWorkloads = 8;
void ForgetSpareRows(const Catalog& catalog, const pb::Policy& policy, InstanceTable& table);

}  // namespace ripplemap::controller
