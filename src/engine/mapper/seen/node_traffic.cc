#include "engine/mapper/seen/node_traffic.h"

#include <algorithm>

#include "engine/catalog/pods.h"
#include "engine/catalog/probes.h"
#include "engine/catalog/tunnels.h"

namespace ripplemap {
namespace {

constexpr uint16_t kKubeletPort = 10250;

bool IsFromKubelet(const FlowKey& key) { return key.owner_services.empty() && IsKubelet(key.owner_name); }

bool IsOurs(const Catalog& catalog, ServiceId service) {
  if (!RunsInPods(catalog, service)) return false;
  const auto& labels = catalog.WorkloadOf(service)->kubernetes().pod_labels();
  const auto name = labels.find("app.kubernetes.io/name");
  return name != labels.end() && name->second == "ripplemap";
}

}  // namespace

bool IsProbeOrTunnel(const Catalog& catalog, const SeenEntries::Seen& seen, bool recorded) {
  const FlowKey& key = seen.key;
  if (!IsNode(catalog, seen.host)) return false;
  if (key.service == kNoService && key.socket.udp) {
    return HasTunnelsPort(key.socket) && IsNode(catalog, catalog.FindHost(key.socket.address));
  }
  if (!IsProbed(catalog, key.service, key.socket.port)) return false;
  // A probe that only connects has no owner. The node's agent would have named a pod that sent anything.
  return IsFromKubelet(key) || (key.side == Side::kWitness && recorded);
}

bool MayBeAgents(const Catalog& catalog, HostId client, const FlowKey& key) {
  return key.owner_unknown() && IsNode(catalog, client) && IsOurs(catalog, key.service);
}

bool CameByNodePort(const Catalog& catalog, const SeenEntries::Seen& seen) {
  const FlowKey& key = seen.key;
  if (!IsReachedThroughNodes(catalog, key.service, key.socket.port, key.socket.udp)) return false;
  if (!IsNode(catalog, seen.host)) return seen.host == kNoHost;
  return std::ranges::count(catalog.OwnAddresses(seen.host), key.client.first) > 0 ||
         std::ranges::count(catalog.NodeOf(seen.host)->gateways(), key.client.first.ToString()) > 0;
}

bool IsExpected(const Catalog& catalog, const SeenEntries::Seen& seen) {
  const FlowKey& key = seen.key;
  if (key.owner_name == kNodePortOwner || IsOurs(catalog, key.caller()) || IsOurs(catalog, key.service))
    return true;
  if (key.service != kNoService) return false;
  return (IsNode(catalog, seen.host) &&
          (IsFromKubelet(key) || key.owner_name.starts_with("kube-proxy") || key.owner_name == kNodeOwner)) ||
         (key.socket.port == kKubeletPort && IsNode(catalog, catalog.FindHost(key.socket.address)));
}

}  // namespace ripplemap
