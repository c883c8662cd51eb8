#include "roles/controller/limits/limits.h"

#include <algorithm>

#include "engine/catalog/budgets.h"

namespace ripplemap::controller {
namespace {

// The service and all that it has been. What it only may have been counts until an operator has spoken of it.
std::set<std::string> LineageOf(const std::string& service, const HostFootprints& footprints,
                                const pb::Policy& policy) {
  std::set<std::string> lineage;
  for (std::set<std::string> next = {service}; !next.empty();) {
    const std::string name = next.extract(next.begin()).value();
    if (!lineage.insert(name).second) continue;
    for (auto own = footprints.lower_bound({name}); own != footprints.end() && own->first.service == name;
         ++own) {
      next.insert(own->second.former_names.begin(), own->second.former_names.end());
      if (!policy.budget_ppm().contains(name))
        next.insert(own->second.possible_names.begin(), own->second.possible_names.end());
    }
  }
  return lineage;
}

template <typename Entries>
std::set<std::string> RetiredAmong(const Entries& entries) {
  std::set<std::string> names;
  for (const auto& entry : entries) {
    if (entry.retired()) names.insert(entry.name());
  }
  return names;
}

}  // namespace

std::map<std::string, Limit> LimitsOn(const std::string& host, const HostFootprints& footprints,
                                      const Orders& orders) {
  std::set<std::string> exempt;
  for (const auto& [key, footprint] : footprints) {
    if (!orders.rules.ExemptionsOf(host, footprint.traces).empty()) exempt.insert(key.service);
  }
  std::map<std::string, Limit> limits;
  for (const auto& [key, footprint] : footprints) {
    Limit limit;
    for (const std::string& name : LineageOf(key.service, footprints, orders.policy)) {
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

void ForgetRetired(const pb::Catalog& catalog, const pb::Policy& policy, Footprints& footprints) {
  const AdoptionRules rules(catalog);
  const std::set<std::string> hosts = RetiredAmong(catalog.hosts());
  const std::set<std::string> services = RetiredAmong(catalog.services());
  for (auto& on_host : footprints) {
    const auto limits = LimitsOn(on_host.first, on_host.second, {rules, policy});
    std::erase_if(on_host.second, [&](const auto& entry) {
      return !limits.contains(entry.first.service) &&
             (hosts.contains(on_host.first) || services.contains(entry.first.service));
    });
  }
}

}  // namespace ripplemap::controller
