// A service's budget, by the operator's policy and by what its source asks for.
#pragma once

#include <algorithm>

#include "engine/budget/budget.h"
#include "engine/budget/connection.h"
#include "engine/catalog/catalog.h"
#include "proto/plan.pb.h"

namespace ripplemap {

// The operator's budget for that name, in millionths of its requests.
inline uint32_t ChosenBudget(const pb::Policy& policy, const std::string& service) {
  const auto chosen = policy.budget_ppm().find(service);
  return chosen == policy.budget_ppm().end() ? uint32_t{kBudgetMaxPpm} : chosen->second;
}

// The strictest of the limits that the operator and its source have set. 0 exempts it.
inline uint32_t LimitOf(const pb::Policy& policy, const Catalog& catalog, ServiceId id) {
  uint32_t limit = ChosenBudget(policy, catalog.service(id).name());
  const pb::Workload* workload = catalog.WorkloadOf(id);
  if (workload == nullptr) return limit;
  for (const std::string& origin : workload->origins()) limit = std::min(limit, ChosenBudget(policy, origin));
  return workload->has_budget_ppm() ? std::min(limit, workload->budget_ppm()) : limit;
}

// Whether it is neither held nor spared, as nobody has said yet that this very service may be held.
inline bool IsOnlyWatched(const pb::Policy& policy, const Catalog& catalog, ServiceId id) {
  const pb::Workload* workload = catalog.WorkloadOf(id);
  return workload != nullptr && workload->watched_only() && !policy.budget_ppm().contains(workload->name()) &&
         LimitOf(policy, catalog, id) > 0;
}

inline const char* WhyOnlyWatched(const pb::Workload& workload) {
  return workload.has_kubernetes()
             ? "its owner is a custom resource, which may exempt it, so it is only watched"
             : "it was adopted, and is only watched";
}

// The most that its injectors may hold, in millionths of its requests.
inline uint32_t BudgetOf(const pb::Policy& policy, const Catalog& catalog, ServiceId id) {
  return IsOnlyWatched(policy, catalog, id) ? 0 : LimitOf(policy, catalog, id);
}

// The more careful of two settings of `longest_request_ms`, in which 0 stands for the default.
inline uint32_t LongerRequest(uint32_t a_ms, uint32_t b_ms) {
  return LongestRequestUs(a_ms) < LongestRequestUs(b_ms) ? b_ms : a_ms;
}

}  // namespace ripplemap
