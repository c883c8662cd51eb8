// The one place that says which limits an adopted program is under. It goes by the table of instances,
// whose rows only grow, so nothing but a change of the rules or of the policy can widen its answer.
#pragma once

#include "engine/catalog/budget_share.h"
#include "engine/catalog/instances.h"
#include "proto/plan.pb.h"
#include "roles/controller/limits/rules.h"

namespace ripplemap::controller {

// All that operators have said. Both must outlive this.
struct Orders {
  const AdoptionRules& rules;
  const pb::Policy& policy;
};

struct Limit {
  uint32_t budget_ppm = kFullBudgetPpm;
  // The same without the policy's entry for the service's own name, which an operator may lift at any moment.
  uint32_t imposed_ppm = kFullBudgetPpm;
  std::set<std::string> inherited_from;
  friend bool operator==(const Limit&, const Limit&) = default;
};

// By service, for those that have run on the host and have less than the full budget.
std::map<std::string, Limit> LimitsOn(const std::string& host, const HostInstances& rows,
                                      const Orders& orders);

// Drops the rows of retired hosts and services, those that a listed service no longer needs, and stopped ones
// of an adopted service that has had over kMostWorkloads on one host. Any on which a limit rests stay.
inline constexpr size_t kMostWorkloads = 8;
void ForgetSpareRows(const Catalog& catalog, const pb::Policy& policy, InstanceTable& table);

}  // namespace ripplemap::controller
