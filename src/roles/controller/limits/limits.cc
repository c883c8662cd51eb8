#include "roles/controller/limits/limits.h"

#include <algorithm>

#include "engine/catalog/budgets.h"

namespace ripplemap::controller {
namespace {

struct Lineage {
  std::set<std::string> names;
  std::set<std::string> kept;  // those of them whose exemptions count on whatever host they are
};

// Whether an operator has given the service a budget since the row inherited its limits.
bool IsLifted(const std::string& service, const InstanceRow& row, const pb::Policy& policy) {
  const auto version = policy.budget_version().find(service);
  return version != policy.budget_version().end() && version->second > row.inherited_version;
}

// The service and all that it has been. What it only may have been counts until an operator has spoken of it.
Lineage LineageOf(const std::string& service, const HostInstances& rows, const pb::Policy& policy) {
  Lineage lineage;
  for (std::set<std::string> next = {service}; !next.empty();) {
    const std::string name = next.extract(next.begin()).value();
    if (!lineage.names.insert(name).second) continue;
    for (auto own = rows.lower_bound({name}); own != rows.end() && own->first.service == name; ++own) {
      const InstanceRow& row = own->second;
      if (!policy.budget_ppm().contains(name))
        next.insert(row.possible_names.begin(), row.possible_names.end());
      if (IsLifted(name, row, policy)) continue;
      next.insert(row.former_names.begin(), row.former_names.end());
      lineage.kept.insert(row.kept_limits.begin(), row.kept_limits.end());
    }
  }
  lineage.kept.erase(service);
  lineage.names.insert(lineage.kept.begin(), lineage.kept.end());
  return lineage;
}

std::set<std::string> ExemptOn(const std::string& host, const HostInstances& rows,
                               const AdoptionRules& rules) {
  std::set<std::string> exempt;
  for (const auto& [key, row] : rows) {
    if (!rules.ExemptionsOf(host, row.traces).empty()) exempt.insert(key.service);
  }
  return exempt;
}

// Which rows a service's renaming rests on, as engine/catalog/renamings.h reads them.
class RenamedRows {
 public:
  RenamedRows(const Catalog& catalog, const InstanceTable& table) : catalog_(catalog) {
    for (const auto& [host, rows] : table) {
      for (const auto& [id, row] : rows) {
        Counts& counts = counts_[id.service];
        counts.has_left |= HasLivingHeir(row);
        counts.has_stayed |= row.heirs.empty();
        counts.staying += row.heirs.empty();
      }
    }
  }

  // Returns false if the row must stay. A former name keeps its heirs when it is retired. A name from which
  // some were split off keeps one of its own rows until then, or it would pass for a former one.
  bool Drop(const InstanceId& id, const InstanceRow& row) {
    Counts& counts = counts_.at(id.service);
    const bool is_retired = catalog_.FindService(id.service) == kNoService;
    if (!row.heirs.empty()) return !HasLivingHeir(row) || (is_retired && counts.has_stayed);
    if (!is_retired && counts.has_left && counts.staying == 1) return false;
    --counts.staying;
    return true;
  }

 private:
  struct Counts {
    bool has_left = false;
    bool has_stayed = false;
    size_t staying = 0;
  };

  bool HasLivingHeir(const InstanceRow& row) const {
    return std::ranges::any_of(
        row.heirs, [this](const std::string& name) { return catalog_.FindService(name) != kNoService; });
  }

  const Catalog& catalog_;
  std::map<std::string, Counts> counts_;
};

bool IsRunning(const Catalog& catalog, HostId host, const InstanceId& id) {
  return std::ranges::any_of(catalog.InstancesOn(host), [&](const auto& lease) {
    return lease->term.open() &&
           id == InstanceId{lease->data.workload(), lease->data.unit(), lease->data.container()};
  });
}

}  // namespace

void Limit::Tighten(const Limit& other) {
  budget_ppm = std::min(budget_ppm, other.budget_ppm);
  imposed_ppm = std::min(imposed_ppm, other.imposed_ppm);
  inherited_from.insert(other.inherited_from.begin(), other.inherited_from.end());
}

std::set<std::string> ExemptByRules(const InstanceTable& table, const AdoptionRules& rules) {
  std::set<std::string> exempt;
  for (const auto& [host, rows] : table) exempt.merge(ExemptOn(host, rows, rules));
  return exempt;
}

std::map<std::string, Limit> LimitsOn(const std::string& host, const HostInstances& rows,
                                      const Orders& orders) {
  const std::set<std::string> exempt_here = ExemptOn(host, rows, orders.rules);
  std::map<std::string, Limit> limits;
  for (const auto& [key, row] : rows) {
    Limit limit;
    const Lineage lineage = LineageOf(key.service, rows, orders.policy);
    for (const std::string& name : lineage.names) {
      const bool is_exempt =
          exempt_here.contains(name) || (lineage.kept.contains(name) && orders.exempt.contains(name));
      const uint32_t ppm = is_exempt ? 0 : ChosenBudget(orders.policy, name);
      if (ppm == kFullBudgetPpm) continue;
      limit.budget_ppm = std::min(limit.budget_ppm, ppm);
      if (name != key.service || is_exempt) limit.imposed_ppm = std::min(limit.imposed_ppm, ppm);
      if (name != key.service) limit.inherited_from.insert(name);
    }
    if (limit.budget_ppm < kFullBudgetPpm) limits[key.service] = std::move(limit);
  }
  return limits;
}

std::map<std::string, Limit> LimitsIn(const InstanceTable& table, const AdoptionRules& rules,
                                      const pb::Policy& policy) {
  const std::set<std::string> exempt = ExemptByRules(table, rules);
  std::map<std::string, Limit> limits;
  for (const auto& [host, rows] : table) {
    for (const auto& [service, limit] : LimitsOn(host, rows, {rules, policy, exempt}))
      limits[service].Tighten(limit);
  }
  return limits;
}

Limit ImposedOn(const std::string& service, const pb::Policy& policy, const pb::Catalog& catalog,
                const std::function<pb::Catalog()>& published) {
  const auto entry = std::ranges::find(catalog.services(), service, &pb::Catalog::Service::name);
  if (entry == catalog.services().end() || !entry->leased()) return {};
  if (!entry->instances().empty())
    return LimitsIn(InstancesIn(catalog), AdoptionRules(catalog), policy)[service];
  const Catalog placed(published());
  const ServiceId id = placed.FindService(service);
  if (id == kNoService || placed.WorkloadOf(id) == nullptr) return {};
  const uint32_t ppm = LimitOf(policy, placed, id);
  Limit limit = {.budget_ppm = ppm, .imposed_ppm = ppm};
  for (const std::string& origin : placed.WorkloadOf(id)->origins()) {
    if (ChosenBudget(policy, origin) == ppm) limit.inherited_from.insert(origin);
  }
  return limit;
}

void ForgetSpareRows(const Catalog& catalog, const pb::Policy& policy, InstanceTable& table) {
  const AdoptionRules rules(catalog.data());
  const std::set<std::string> exempt = ExemptByRules(table, rules);
  const Orders orders = {rules, policy, exempt};
  RenamedRows renamed(catalog, table);
  const std::map<std::string, Limit> limited = LimitsIn(table, rules, policy);
  for (auto& [name, rows] : table) {
    const HostId host = catalog.FindHost(name);
    const std::map<std::string, Limit> limits = LimitsOn(name, rows, orders);
    std::map<std::string, size_t> workloads;
    for (const auto& [id, row] : rows) ++workloads[id.service];
    for (auto next = rows.begin(); next != rows.end();) {
      auto row = rows.extract(next++);
      const InstanceId& id = row.key();
      const ServiceId service = catalog.FindService(id.service);
      bool is_spare = !limits.contains(id.service);
      if (host != kNoHost && service != kNoService && catalog.service(service).leased()) {
        is_spare = workloads[id.service] > kMostWorkloads && !IsRunning(catalog, host, id) &&
                   LimitsOn(name, rows, orders) == limits;
      } else if (host != kNoHost && std::ranges::count(catalog.listed().ServicesOn(host), service) > 0) {
        is_spare &= row.mapped().container_sockets.empty() && row.mapped().listed_at == 0;
      }
      // Until it has run under its new name, only this row says that the heir's limit concerns the host.
      const auto rests_on_row = [&, &rows = rows](const std::string& heir) {
        return limited.contains(heir) && !rows.contains({heir, id.unit, id.container});
      };
      is_spare = is_spare && std::ranges::none_of(row.mapped().heirs, rests_on_row) &&
                 renamed.Drop(id, row.mapped());
      workloads[id.service] -= is_spare;
      if (!is_spare) rows.insert(std::move(row));
    }
  }
}

}  // namespace ripplemap::controller
