// A service's budget, by the operator's policy and by what its source asks for.
#pragma once

#include <algorithm>

#include "engine/budget/budget.h"
#include "engine/catalog/catalog.h"
#include "proto/plan.pb.h"

namespace ripplemap {

// Whether it is neither held nor spared, as nobody has said yet that it may be held.
inline bool IsOnlyWatched(const pb::Policy& policy, const Catalog& catalog, ServiceId id) {
  const pb::Workload* workload = catalog.WorkloadOf(id);
  return workload != nullptr && workload->watched_only() && !workload->has_budget_ppm() &&
         !policy.budget_ppm().contains(workload->name());
}

// The most that its injectors may hold, in millionths of its requests.
inline uint32_t BudgetOf(const pb::Policy& policy, const Catalog& catalog, ServiceId id) {
  const auto chosen = policy.budget_ppm().find(catalog.service(id).name());
  const uint32_t budget = chosen == policy.budget_ppm().end() ? uint32_t{kBudgetMaxPpm} : chosen->second;
  const pb::Workload* workload = catalog.WorkloadOf(id);
  if (workload != nullptr && workload->has_budget_ppm()) return std::min(budget, workload->budget_ppm());
  return IsOnlyWatched(policy, catalog, id) ? 0 : budget;
}

}  // namespace ripplemap
