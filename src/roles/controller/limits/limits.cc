#include "roles/controller/limits/limits.h"

#include <algorithm>

#include "engine/catalog/budgets.h"

namespace ripplemap::controller {
namespace {

// The service and all that it has been. What it only may have been counts until an operator has spoken of it.
std::set<std::string> LineageOf(const std::string& service, const HostInstances& rows,
                                const pb::Policy& policy) {
  std::set<std::string> lineage;
  for (std::set<std::string> next = {service}; !next.empty();) {
    const std::string name = next.extract(next.begin()).value();
    if (!lineage.insert(name).second) continue;
    for (auto own = rows.lower_bound({name}); own != rows.end() && own->first.service == name; ++own) {
      next.insert(own->second.former_names.begin(), own->second.former_names.end());
      if (!policy.budget_ppm().contains(name))
        next.insert(own->second.possible_names.begin(), own->second.possible_names.end());
    }
  }
  return lineage;
}

bool IsRunning(const Catalog& catalog, HostId host, const InstanceId& id) {
  return std::ranges::any_of(catalog.InstancesOn(host), [&](const auto& lease) {
    return lease->term.open() &&
           id == InstanceId{lease->data.workload(), lease->data.unit(), lease->data.container()};
  });
}

}  // namespace

std::map<std::string, Limit> LimitsOn(const std::string& host, const HostInstances& rows,
                                      const Orders& orders) {
  std::set<std::string> exempt;
  for (const auto& [key, row] : rows) {
    if (!orders.rules.ExemptionsOf(host, row.traces).empty()) exempt.insert(key.service);
  }
  std::map<std::string, Limit> limits;
  for (const auto& [key, row] : rows) {
    Limit limit;
    for (const std::string& name : LineageOf(key.service, rows, orders.policy)) {
      const uint32_t ppm = exempt.contains(name) ? 0 : ChosenBudget(orders.policy, name);
      if (ppm == kFullBudgetPpm) continue;
      limit.budget_ppm = std::min(limit.budget_ppm, ppm);
      if (name != key.service || exempt.contains(name)) limit.imposed_ppm = std::min(limit.imposed_ppm, ppm);
      if (name != key.service) limit.inherited_from.insert(name);
    }
    if (limit.budget_ppm < kFullBudgetPpm) limits[key.service] = std::move(limit);
  }
  return limits;
}

void ForgetSpareRows(const Catalog& catalog, const pb::Policy& policy, InstanceTable& table) {
  const AdoptionRules rules(catalog.data());
  for (auto& [name, rows] : table) {
    const HostId host = catalog.FindHost(name);
    const std::map<std::string, Limit> limits = LimitsOn(name, rows, {rules, policy});
    std::map<std::string, size_t> workloads;
    for (const auto& [id, row] : rows) ++workloads[id.service];
    for (auto next = rows.begin(); next != rows.end();) {
      auto row = rows.extract(next++);
      const InstanceId& id = row.key();
      const ServiceId service = catalog.FindService(id.service);
      bool is_spare = !limits.contains(id.service);
      if (host != kNoHost && service != kNoService && catalog.service(service).leased()) {
        is_spare = workloads[id.service] > kMostWorkloads && !IsRunning(catalog, host, id) &&
                   LimitsOn(name, rows, {rules, policy}) == limits;
      } else if (host != kNoHost && std::ranges::count(catalog.listed().ServicesOn(host), service) > 0) {
        is_spare &= row.mapped().container_sockets.empty() && row.mapped().listed_at == 0;
      }
      workloads[id.service] -= is_spare;
      if (!is_spare) rows.insert(std::move(row));
    }
  }
}

}  // namespace ripplemap::controller
