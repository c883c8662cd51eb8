// Small questions about leased services.
#pragma once

#include <algorithm>
#include <set>
#include <utility>

#include "engine/catalog/catalog.h"

namespace ripplemap {

inline bool RunsInPods(const Catalog& catalog, ServiceId id) {
  const pb::Workload* workload = catalog.WorkloadOf(id);
  return workload != nullptr && workload->has_kubernetes();
}

// Whether nothing but its ports tells its processes. The agent then checks it as it does a listed service.
inline bool IsKnownByPorts(const pb::WorkloadInstance& lease) {
  return lease.pod_uid().empty() && lease.unit().empty() && lease.container().empty() &&
         lease.command().empty();
}

// Whether the address is one that pods take in turn, so that it means nothing at another time.
inline bool IsPodAddress(const Catalog& catalog, const Address& address, HostId seen_on) {
  if (!catalog.leases() || catalog.listed().FindHost(address, seen_on) != kNoHost) return false;
  const HostId host = catalog.FindHost(address, seen_on);
  if (host == kNoHost) return catalog.ChangesHands(address, seen_on);
  const pb::SourceHost* node = catalog.NodeOf(host);
  return node == nullptr || std::ranges::count(node->gateways(), address, Address::Parse) == 0;
}

// Whether the host is a Kubernetes node.
inline bool IsNode(const Catalog& catalog, HostId host) {
  return catalog.NodeOf(host) != nullptr && catalog.NodeOf(host)->kubernetes();
}

// Whether its pods have a network of their own, and a port on their nodes' addresses too.
inline bool HasHostPort(const Catalog& catalog, ServiceId service) {
  return RunsInPods(catalog, service) && !catalog.WorkloadOf(service)->kubernetes().host_network() &&
         std::ranges::any_of(catalog.InstancesOf(service),
                             [](const auto& lease) { return !lease->data.host_ports().empty(); });
}

// Whether a node may put its own address on a call to that port of the service's pods, as it does at a
// NodePort, a hostPort or an external address. The leases don't mark an external address, but its Service
// always has a cluster IP with the same port.
inline bool IsReachedThroughNodes(const Catalog& catalog, ServiceId service, uint16_t port, bool udp) {
  const pb::Workload* workload = catalog.WorkloadOf(service);
  if (workload == nullptr) return false;
  std::set<std::pair<uint32_t, bool>> fronts;  // by port and family
  for (const pb::Workload::Shared& shared : workload->shared()) {
    if (shared.target_port() != port || shared.udp() != udp) continue;
    const bool v4 = shared.address().find(':') == std::string::npos;
    if (shared.address().empty() || !fronts.emplace(shared.port(), v4).second) return true;
  }
  return HasHostPort(catalog, service);
}

// Those on which it runs, and those on which its leases have lately ended.
inline std::vector<HostId> HostsLately(const Catalog& catalog, ServiceId id) {
  std::vector<HostId> hosts(catalog.listed().HostsOf(id).begin(), catalog.listed().HostsOf(id).end());
  if (!hosts.empty()) return hosts;
  for (const auto& lease : catalog.InstancesOf(id)) hosts.push_back(lease->host);
  std::ranges::sort(hosts);
  hosts.erase(std::unique(hosts.begin(), hosts.end()), hosts.end());
  return hosts;
}

}  // namespace ripplemap
