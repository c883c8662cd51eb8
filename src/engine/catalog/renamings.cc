#include "engine/catalog/renamings.h"

#include <fmt/format.h>

#include <algorithm>

namespace ripplemap {
namespace {

using Row = pb::Catalog::Instance;

constexpr size_t kHeirsNamed = 5;

bool HasOnlyRenamedRows(const pb::Catalog::Service& service) {
  return service.leased() && !service.instances().empty() &&
         std::ranges::none_of(service.instances(), [](const Row& row) { return row.heirs().empty(); });
}

// An instance that was renamed while it was stopped may have an heir that is no service yet.
void AddHeirs(const Catalog& catalog, const Row& row, std::set<ServiceId>& heirs) {
  for (const std::string& name : row.heirs()) heirs.insert(catalog.FindService(name));
  heirs.erase(kNoService);
}

template <typename Test>
std::vector<Renaming> RenamingsWhere(const Catalog& catalog, const Test& test) {
  std::vector<Renaming> renamings;
  for (ServiceId from = 0; from < catalog.service_count(); ++from) {
    if (!catalog.service(from).leased()) continue;
    for (const Row& row : catalog.service(from).instances()) {
      std::set<ServiceId> heirs;
      AddHeirs(catalog, row, heirs);
      for (const ServiceId to : heirs) {
        for (const std::string& name : row.hosts()) {
          if (const HostId host = catalog.FindHost(name); host != kNoHost && test(from, row, host))
            renamings.push_back({from, to, host});
        }
      }
    }
  }
  return renamings;
}

}  // namespace

std::vector<Renaming> RenamingsIn(const Catalog& catalog) {
  return RenamingsWhere(catalog, [](ServiceId, const Row&, HostId) { return true; });
}

std::vector<Renaming> UnreportedRenamingsIn(const Catalog& catalog) {
  return RenamingsWhere(catalog, [&](ServiceId from, const Row& row, HostId host) {
    return std::ranges::any_of(catalog.InstancesOn(host), [&](const auto& lease) {
      return lease->term.open() && lease->service == from && lease->data.unit() == row.program().unit() &&
             lease->data.container() == row.program().container();
    });
  });
}

std::set<std::string> HostsBequeathedTo(const Catalog& catalog, const std::set<ServiceId>& services) {
  const auto is_among = [&](const std::string& name) { return services.contains(catalog.FindService(name)); };
  std::set<std::string> hosts;
  for (const pb::Catalog::Service& service : catalog.data().services()) {
    for (const Row& row : service.instances()) {
      if (service.leased() && std::ranges::any_of(row.heirs(), is_among))
        hosts.insert(row.hosts().begin(), row.hosts().end());
    }
  }
  return hosts;
}

bool AwaitsAnHeir(const Catalog& catalog, ServiceId service) {
  const auto is_missing = [&](const std::string& name) { return catalog.FindService(name) == kNoService; };
  return std::ranges::any_of(catalog.service(service).instances(),
                             [&](const Row& row) { return std::ranges::any_of(row.heirs(), is_missing); });
}

std::set<std::string> DeparturesFrom(const pb::Catalog::Service& service) {
  std::set<std::string> departures;
  for (const Row& row : service.instances()) {
    if (row.heirs().empty()) continue;
    for (const std::string& host : row.hosts())
      departures.insert(fmt::format("{} {} {}", host, row.program().unit(), row.program().container()));
  }
  return departures;
}

std::vector<ServiceId> HeirsOf(const Catalog& catalog, ServiceId service) {
  if (!HasOnlyRenamedRows(catalog.service(service))) return {};
  std::vector<ServiceId> heirs;
  std::set<ServiceId> seen;
  for (std::set<ServiceId> next = {service}; !next.empty();) {
    const ServiceId id = next.extract(next.begin()).value();
    if (!seen.insert(id).second) continue;
    if (!HasOnlyRenamedRows(catalog.service(id))) {
      heirs.push_back(id);
      continue;
    }
    for (const Row& row : catalog.service(id).instances()) AddHeirs(catalog, row, next);
  }
  return heirs;
}

bool IsReplaced(const Catalog& catalog, ServiceId service) {
  return catalog.HostsOf(service).empty() && !HeirsOf(catalog, service).empty();
}

bool IsGone(const Catalog& catalog, ServiceId service) {
  return catalog.service(service).retired() || IsReplaced(catalog, service);
}

std::string WhyFormer(const Catalog& catalog, ServiceId service) {
  std::vector<std::string> names;
  for (const ServiceId heir : HeirsOf(catalog, service)) names.push_back(catalog.service(heir).name());
  if (names.empty()) return "";
  const std::string& former = catalog.service(service).name();
  if (names.size() == 1) return fmt::format("{:?} has been renamed to {:?}; use that name", former, names[0]);
  std::ranges::sort(names);
  const size_t named = std::min(names.size(), kHeirsNamed);
  return fmt::format("{:?} has been split into {}{}; use those names", former,
                     fmt::join(std::span(names).first(named), ", "),
                     names.size() > named ? fmt::format(" and {} more", names.size() - named) : "");
}

ServiceId SuccessorOf(const Catalog& catalog, const std::string& retired) {
  const auto entry = std::ranges::find(catalog.data().services(), retired, &pb::Catalog::Service::name);
  if (entry == catalog.data().services().end() || !entry->retired()) return kNoService;
  std::vector<pb::Catalog::Listener> listeners(entry->listeners().begin(), entry->listeners().end());
  if (entry->port() != 0) listeners.emplace_back().set_port(entry->port());
  for (const std::string& name : entry->hosts()) {
    const HostId host = catalog.FindHost(name);
    for (const pb::Catalog::Listener& listener : listeners) {
      if (host == kNoHost || (!listener.host().empty() && listener.host() != name)) continue;
      const Destination socket = {
          Address::Parse(listener.address()).value_or(catalog.OwnAddresses(host).front()),
          static_cast<uint16_t>(listener.port()), listener.protocol() == pb::Catalog::Listener::UDP};
      if (const ServiceId user = catalog.FindService(host, socket); user != kNoService) return user;
    }
  }
  return kNoService;
}

ServiceId PresentNameOf(const Catalog& catalog, ServiceId service, HostId host) {
  if (service == kNoService || !catalog.service(service).leased() ||
      std::ranges::count(catalog.ServicesOn(host), service) > 0)
    return service;
  std::set<ServiceId> heirs;
  for (const Row& row : catalog.service(service).instances()) {
    if (std::ranges::count(row.hosts(), catalog.host(host).name()) > 0) AddHeirs(catalog, row, heirs);
  }
  return heirs.size() == 1 ? *heirs.begin() : service;
}

ServiceId PresentNameOf(const Catalog& catalog, ServiceId service) {
  if (!catalog.HostsOf(service).empty()) return service;
  const std::vector<ServiceId> heirs = HeirsOf(catalog, service);
  return heirs.size() == 1 ? heirs.front() : service;
}

}  // namespace ripplemap
