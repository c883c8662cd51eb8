#include "engine/mapper/node_traffic.h"

#include <algorithm>
#include <array>

namespace ripplemap {
namespace {

// VXLAN by IANA's number and by Linux's, Geneve, and WireGuard as flannel, Calico and Cilium set it up.
constexpr std::array kTunnelPorts = {4789, 8472, 6081, 51820, 51821, 51871};
// The commands and units that have a kubelet in them.
constexpr std::array kKubelets = {"kubelet", "k3s", "rke2-", "k0s", "snap.microk8s."};
constexpr uint16_t kKubeletPort = 10250;

bool IsNode(const Catalog& catalog, HostId host) {
  return host != kNoHost && catalog.NodeOf(host) != nullptr && catalog.NodeOf(host)->kubernetes();
}

bool IsKubelet(const FlowKey& key) {
  return key.owner_services.empty() &&
         std::ranges::any_of(kKubelets, [&](const char* name) { return key.owner_name.starts_with(name); });
}

const pb::Workload& WorkloadOrEmpty(const Catalog& catalog, ServiceId service) {
  const pb::Workload* workload = service == kNoService ? nullptr : catalog.WorkloadOf(service);
  return workload == nullptr ? pb::Workload::default_instance() : *workload;
}

bool IsOurs(const Catalog& catalog, ServiceId service) {
  const auto& labels = WorkloadOrEmpty(catalog, service).kubernetes().pod_labels();
  const auto name = labels.find("app.kubernetes.io/name");
  return name != labels.end() && name->second == "ripplemap";
}

}  // namespace

bool IsProbeOrTunnel(const Catalog& catalog, const SeenEntries::Seen& seen, bool recorded) {
  const FlowKey& key = seen.key;
  if (!IsNode(catalog, seen.host)) return false;
  if (key.service == kNoService && key.socket.udp) {
    return std::ranges::count(kTunnelPorts, key.socket.port) > 0 &&
           IsNode(catalog, catalog.FindHost(key.socket.address));
  }
  if (std::ranges::count(WorkloadOrEmpty(catalog, key.service).probe_ports(), key.socket.port) == 0)
    return false;
  // A probe that only connects has no owner. The node's agent would have named a pod that sent anything.
  return IsKubelet(key) || (key.side == Side::kWitness && recorded);
}

bool CameByNodePort(const Catalog& catalog, const SeenEntries::Seen& seen) {
  const FlowKey& key = seen.key;
  const auto leads_here = [&](const pb::Workload::Shared& shared) {
    return shared.address().empty() && shared.target_port() == key.socket.port &&
           shared.udp() == key.socket.udp;
  };
  if (std::ranges::none_of(WorkloadOrEmpty(catalog, key.service).shared(), leads_here)) return false;
  if (!IsNode(catalog, seen.host)) return seen.host == kNoHost;
  return std::ranges::count(catalog.OwnAddresses(seen.host), key.client.first) > 0 ||
         std::ranges::count(catalog.NodeOf(seen.host)->gateways(), key.client.first.ToString()) > 0;
}

bool IsExpected(const Catalog& catalog, const SeenEntries::Seen& seen) {
  const FlowKey& key = seen.key;
  if (key.owner_name == kNodePortOwner || IsOurs(catalog, key.caller()) || IsOurs(catalog, key.service))
    return true;
  if (key.service != kNoService) return false;
  return (IsNode(catalog, seen.host) && (IsKubelet(key) || key.owner_name.starts_with("kube-proxy"))) ||
         (key.socket.port == kKubeletPort && IsNode(catalog, catalog.FindHost(key.socket.address)));
}

}  // namespace ripplemap
