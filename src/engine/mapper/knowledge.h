#pragma once

#include "engine/mapper/claims.h"
#include "engine/mapper/ledger.h"
#include "engine/mapper/shut_doors.h"
#include "engine/mapper/survey.h"
#include "proto/plan.pb.h"

namespace ripplemap {

// A read-only view of all that the mapper knows at one moment.
struct Knowledge {
  static constexpr uint32_t kWholeBudgetPpm = 20000;

  const Catalog& catalog;
  const pb::Policy& policy;
  const Survey& survey;
  const Ledger& ledger;
  const Claims& claims;
  PooledDoors& pooled_doors;
  ShutDoors& shut_doors;
  double false_rate = 0;
  Micros now = 0;

  const std::vector<ServiceId>& PooledSuspects(HostId host, PairKey pair) const {
    return pooled_doors.Suspects(survey, catalog, host, pair);
  }
  uint32_t BudgetPpm(ServiceId service) const {
    const auto set = policy.budget_ppm().find(catalog.service(service).name());
    return set == policy.budget_ppm().end() ? kWholeBudgetPpm : std::min(set->second, kWholeBudgetPpm);
  }
};

}  // namespace ripplemap
