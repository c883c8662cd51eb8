// The one place that says which limits an adopted program is under. It goes by footprints, which only grow,
// so nothing but a change of the rules or of the policy can widen its answer.
#pragma once

#include "engine/catalog/budget_share.h"
#include "engine/catalog/footprints.h"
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
std::map<std::string, Limit> LimitsOn(const std::string& host, const HostFootprints& footprints,
                                      const Orders& orders);

// Drops those of retired hosts and services, but for those that are under a limit.
void ForgetRetired(const pb::Catalog& catalog, const pb::Policy& policy, Footprints& footprints);

}  // namespace ripplemap::controller
