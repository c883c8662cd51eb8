#include "engine/mapper/seen/heirs.h"

#include <algorithm>

#include "engine/catalog/pods.h"
#include "engine/catalog/renamings.h"

namespace ripplemap {
namespace {

bool IsWatchedWorkload(const Catalog& catalog, ServiceId id) {
  return RunsInPods(catalog, id) && catalog.WorkloadOf(id)->end_us() == 0 && catalog.WhyUnvouched(id).empty();
}

std::string_view WithoutCluster(const pb::Workload& workload) {
  const std::string& cluster = workload.kubernetes().cluster();
  return std::string_view(workload.name())
      .substr(std::min(workload.name().size(), cluster.size() + !cluster.empty()));
}

// A watch knows its cluster's earlier names by its pods' UIDs, which outlast a renaming, and gives them as
// its workloads' origins. Nothing watches the cluster under an earlier name any more.
absl::flat_hash_map<ServiceId, ServiceId> FindRenamed(const Catalog& catalog) {
  absl::flat_hash_map<ServiceId, ServiceId> renamed;
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    if (!IsWatchedWorkload(catalog, id)) continue;
    for (const std::string& origin : catalog.WorkloadOf(id)->origins()) {
      const ServiceId earlier = catalog.FindService(origin);
      if (RunsInPods(catalog, earlier) && !IsWatchedWorkload(catalog, earlier) &&
          WithoutCluster(*catalog.WorkloadOf(earlier)) == WithoutCluster(*catalog.WorkloadOf(id)))
        renamed[earlier] = id;
    }
  }
  return renamed;
}

}  // namespace

HostId HeirOfHost(const Catalog& catalog, HostId host) {
  if (!catalog.host(host).retired()) return host;
  for (const std::string& text : catalog.host(host).addresses()) {
    const HostId heir = catalog.FindHost(Address::Parse(text).value_or(Address()));
    if (heir != kNoHost) return heir;
  }
  return kNoHost;
}

ServiceId HeirOfSocket(const Catalog& catalog, HostId host, const Destination& socket) {
  const ServiceId local = host == kNoHost ? kNoService : catalog.FindService(host, socket);
  if (local != kNoService || catalog.IsContainers(socket.address)) return local;
  return catalog.FindServer(host, socket).service;
}

Heirs::Heirs(std::shared_ptr<const Catalog> catalog) : catalog_(std::move(catalog)) {
  for (HostId id = 0; id < catalog_->host_count(); ++id) {
    if (catalog_->host(id).retired()) retired_hosts_[catalog_->host(id).name()] = id;
  }
}

std::vector<HostId> Heirs::HostsOf(ServiceId service) const {
  std::vector<HostId> hosts;
  for (const std::string& name : catalog_->service(service).hosts()) {
    HostId host = catalog_->FindHost(name);
    if (const auto retired = retired_hosts_.find(name); host == kNoHost && retired != retired_hosts_.end())
      host = HeirOfHost(*catalog_, retired->second);
    if (host != kNoHost) hosts.push_back(host);
  }
  return hosts;
}

Heirs::Services Heirs::Find(ServiceId service, const Destination& socket, HostId seen_on) const {
  Services heirs;
  const auto add = [&](ServiceId heir) {
    if (heir != kNoService && std::ranges::count(heirs, heir) == 0) heirs.push_back(heir);
  };
  if (!catalog_->service(service).retired()) add(InRenamedCluster(PresentNameOf(*catalog_, service)));
  if (socket.address == Address()) {
    for (const HostId host : HostsOf(service))
      add(catalog_->FindService(host, {catalog_->OwnAddresses(host).front(), socket.port, socket.udp}));
    return heirs;
  }
  const Catalog::Server server = catalog_->FindServer(seen_on, socket);
  if (server.service == service || server.service == kNoService) return heirs;
  const HostId host = catalog_->FindHost(socket.address, seen_on);
  if (host == kNoHost || std::ranges::count(HostsOf(service), host) > 0) add(server.service);
  return heirs;
}

ServiceId Heirs::InRenamedCluster(ServiceId service) const {
  if (!RunsInPods(*catalog_, service) || IsWatchedWorkload(*catalog_, service)) return service;
  if (!renamed_) renamed_ = FindRenamed(*catalog_);
  const auto found = renamed_->find(service);
  return found == renamed_->end() ? service : found->second;
}

bool Heirs::IsRenamed(ServiceId service) const {
  return IsReplaced(*catalog_, service) || InRenamedCluster(service) != service;
}

Heirs::Services Heirs::OfCalls(ServiceId service, const Destination& socket, HostId seen_on) const {
  if (socket.address != Address()) return Find(service, socket, seen_on);
  const auto [entry, added] = of_usual_sockets_.try_emplace({service, socket});
  if (added) entry->second = Find(service, socket, kNoHost);
  return entry->second;
}

}  // namespace ripplemap
