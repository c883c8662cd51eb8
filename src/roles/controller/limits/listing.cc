#include "roles/controller/limits/listing.h"

#include <algorithm>

#include "engine/catalog/listed.h"

namespace ripplemap::controller {
namespace {

// A row need not have its container's address, so a listed one may be any container's.
bool Takes(const ListedCatalog& listed, ServiceId service, HostId host, const Traces& traces) {
  return MayName(listed.service(service).program(), traces) ||
         std::ranges::any_of(listed.InstanceSockets(service, host), [&](const ServiceSocket& socket) {
           return listed.IsContainers(socket.address) ? !traces.containers.empty()
                                                      : traces.ports.contains(socket.port);
         });
}

// A file may list the host under another name.
std::set<std::string> Takers(const ListedCatalog& listed, const pb::Catalog::Host& host,
                             const Traces& traces) {
  std::set<HostId> hosts = {listed.FindHost(host.name())};
  for (const std::string& address : host.addresses())
    hosts.insert(listed.FindHost(Address::Parse(address).value_or(Address())));
  hosts.erase(kNoHost);
  std::set<std::string> takers;
  for (const HostId id : hosts) {
    for (const ServiceId service : listed.ServicesOn(id)) {
      if (Takes(listed, service, id, traces)) takers.insert(listed.service(service).name());
    }
  }
  return takers;
}

}  // namespace

std::set<Takeover> TakeoversBy(const pb::Catalog& before, const pb::Catalog& after,
                               const pb::Policy& policy) {
  InstanceTable rows = InstancesIn(before);
  if (rows.empty()) return {};
  const ListedCatalog earlier(before);
  const ListedCatalog later(after);
  const std::map<std::string, Limit> limits = LimitsIn(rows, AdoptionRules(after), policy);
  std::set<Takeover> takeovers;
  for (const pb::Catalog::Host& host : before.hosts()) {
    for (const auto& [key, row] : rows[host.name()]) {
      if (!limits.contains(key.service)) continue;
      const std::set<std::string> had = Takers(earlier, host, row.traces);
      for (const std::string& taker : Takers(later, host, row.traces)) {
        if (!had.contains(taker)) takeovers.insert({key.service, taker, limits.at(key.service).budget_ppm});
      }
    }
  }
  return takeovers;
}

}  // namespace ripplemap::controller
