#include "roles/controller/registry/heirs.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fnmatch.h>
#include <xxhash.h>

#include <algorithm>

#include "roles/controller/limits/listing.h"
#include "roles/controller/registry/settings.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kServicesNamed = 5;

using Places = absl::flat_hash_set<std::string>;

// What the catalog gives one service, with each host known by each of its addresses.
struct Holdings {
  Places places;        // its sockets and programs
  Places port_numbers;  // for any protocol and address
};

void AddHoldings(const pb::Catalog::Service& service, const std::string& host, const std::string& address,
                 Holdings& holdings) {
  using Listener = pb::Catalog::Listener;
  if (service.has_program())
    holdings.places.insert(address + " runs " + service.program().SerializeAsString());
  std::vector<Listener> listeners(service.listeners().begin(), service.listeners().end());
  if (service.port() != 0) listeners.emplace_back().set_port(service.port());
  for (const Listener& listener : listeners) {
    if (!listener.host().empty() && listener.host() != host) continue;
    holdings.port_numbers.insert(fmt::format("{} {}", address, listener.port()));
    for (const Listener::Protocol protocol : {Listener::TCP, Listener::UDP}) {
      if (listener.protocol() != Listener::BOTH && listener.protocol() != protocol) continue;
      holdings.places.insert(fmt::format("{} {}/{} at {}", address, listener.port(),
                                         Listener::Protocol_Name(protocol), listener.address()));
    }
  }
}

absl::flat_hash_map<std::string, Holdings> HoldingsIn(const pb::Catalog& catalog) {
  absl::flat_hash_map<std::string, std::vector<std::string>> addresses;
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    addresses[host.name()] = {host.addresses().begin(), host.addresses().end()};
    if (host.addresses().empty()) addresses[host.name()] = {host.name()};
  }
  absl::flat_hash_map<std::string, Holdings> all;
  for (const pb::Catalog::Service& service : catalog.services()) {
    if (service.retired()) continue;
    for (const std::string& host : service.hosts()) {
      for (const std::string& address : addresses[host])
        AddHoldings(service, host, address, all[service.name()]);
    }
  }
  return all;
}

bool HasAll(const Places& all, const Places& some) {
  return std::ranges::all_of(some, [&](const std::string& place) { return all.contains(place); });
}

uint64_t HashOf(const std::string& name) { return XXH3_64bits(name.data(), name.size()); }

bool Matches(const std::string& pattern, const std::string& name) {
  return pattern == name || fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

[[noreturn]] void AskForHeirs(std::span<const std::string> services) {
  const auto named = services.first(std::min(services.size(), kServicesNamed));
  throw Error(
      "this catalog takes a host, port or program from services with a lower budget: {}{}. For each, add "
      "`--heir {}=NAME` for every service that takes it over and must keep that budget, or `--no-heir {}`. A "
      "name "
      "may have wildcards",
      fmt::join(named, ", "),
      services.size() > named.size() ? fmt::format(" and {} more", services.size() - named.size()) : "",
      services.front(), services.front());
}

}  // namespace

std::vector<std::string> ServicesThatLose(const pb::Catalog& before, const pb::Catalog& after,
                                          const pb::StoredSettings& stored) {
  const auto& budgets = stored.settings().policy().budget_ppm();
  std::set<std::string> losers;
  for (const Takeover& takeover : TakeoversBy(before, after, stored.settings().policy())) {
    if (takeover.budget_ppm < BudgetOf(stored.settings().policy(), takeover.to)) losers.insert(takeover.from);
  }
  if (budgets.empty()) return {losers.begin(), losers.end()};
  auto had = HoldingsIn(before);
  auto has = HoldingsIn(after);
  absl::flat_hash_map<std::string, std::vector<std::string>> gainers;  // by port number
  bool any_gains = false;
  for (const auto& [service, holdings] : has) {
    if (HasAll(had[service].places, holdings.places)) continue;
    any_gains = true;
    for (const std::string& number : holdings.port_numbers) gainers[number].push_back(service);
  }
  absl::flat_hash_set<uint64_t> owing;
  for (const pb::StoredSettings::Vacancy& vacancy : stored.vacancies()) owing.insert(vacancy.service());

  for (const auto& budget : budgets) {
    const std::string& service = budget.first;
    const auto is_contested = [&](const std::string& number) {
      return std::ranges::any_of(gainers[number], [&](const std::string& other) { return other != service; });
    };
    if (!HasAll(has[service].places, had[service].places) ||
        std::ranges::any_of(had[service].port_numbers, is_contested) ||
        (any_gains && owing.contains(HashOf(service))))
      losers.insert(service);
  }
  return {losers.begin(), losers.end()};
}

void Bequeath(const pb::Catalog& before, const pb::Catalog& after, std::span<const Bequest> bequests,
              pb::StoredSettings& stored) {
  pb::Policy& policy = *stored.mutable_settings()->mutable_policy();
  const pb::Policy old_policy = policy;
  std::map<std::string, uint32_t> budgets(policy.budget_ppm().begin(), policy.budget_ppm().end());
  // Rules and former names don't reach a listed service, so what they gave it becomes a budget of its own.
  for (const auto& [from, to, ppm] : TakeoversBy(before, after, policy)) {
    uint32_t& lowest = budgets.try_emplace(from, ppm).first->second;
    lowest = std::min(lowest, ppm);
    if (from == to) (*policy.mutable_budget_ppm())[to] = lowest;
  }
  std::vector<std::string> unanswered = ServicesThatLose(before, after, stored);
  for (const Bequest& bequest : bequests) {
    uint32_t lowest = kFullBudgetPpm;
    for (const auto& budget : budgets) {
      if (!Matches(bequest.from, budget.first)) continue;
      lowest = std::min(lowest, budget.second);
      std::erase(unanswered, budget.first);
      auto& vacancies = *stored.mutable_vacancies();
      const auto is_its = [&](const auto& vacancy) { return vacancy.service() == HashOf(budget.first); };
      vacancies.erase(std::remove_if(vacancies.begin(), vacancies.end(), is_its), vacancies.end());
    }
    if (bequest.to.empty()) continue;
    if (lowest == kFullBudgetPpm) throw Error("--heir: no service named {} has a lower budget", bequest.from);
    bool found = false;
    for (const pb::Catalog::Service& heir : after.services()) {
      if (heir.retired() || !Matches(bequest.to, heir.name())) continue;
      found = true;
      if (lowest < BudgetOf(policy, heir.name())) (*policy.mutable_budget_ppm())[heir.name()] = lowest;
    }
    if (!found) throw Error("--heir: the catalog has no service named {}", bequest.to);
  }
  if (!unanswered.empty()) AskForHeirs(unanswered);
  if (policy.budget_ppm_size() > old_policy.budget_ppm_size()) RequireRoom(policy);
}

}  // namespace ripplemap::controller
