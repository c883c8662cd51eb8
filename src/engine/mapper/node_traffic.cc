#include "engine/mapper/node_traffic.h"

#include <algorithm>
#include <array>

namespace ripplemap {
namespace {

// VXLAN by IANA's number and by Linux's, Geneve, and WireGuard as flannel, Calico and Cilium set it up.
constexpr std::array kTunnelPorts = {4789, 8472, 6081, 51820, 51821, 51871};
// The commands and units that have a kubelet in them.
constexpr std::array kKubelets = {"kubelet", "k3s", "rke2-", "k0s", "snap.microk8s."};

bool IsNode(const Catalog& catalog, HostId host) {
  return host != kNoHost && catalog.NodeOf(host) != nullptr && catalog.NodeOf(host)->kubernetes();
}

}  // namespace

bool IsProbeOrTunnel(const Catalog& catalog, const SeenEntries::Seen& seen) {
  const FlowKey& key = seen.key;
  if (!IsNode(catalog, seen.host)) return false;
  if (key.service == kNoService && key.socket.udp) {
    return std::ranges::count(kTunnelPorts, key.socket.port) > 0 &&
           IsNode(catalog, catalog.FindHost(key.socket.address));
  }
  return key.service != kNoService && catalog.WorkloadOf(key.service) != nullptr &&
         key.owner_services.empty() &&
         std::ranges::count(catalog.WorkloadOf(key.service)->probe_ports(), key.socket.port) > 0 &&
         std::ranges::any_of(kKubelets, [&](const char* name) { return key.owner_name.starts_with(name); });
}

bool CameByNodePort(const Catalog& catalog, const SeenEntries::Seen& seen) {
  const FlowKey& key = seen.key;
  const pb::Workload* workload = catalog.WorkloadOf(key.service);
  const auto leads_here = [&](const pb::Workload::Shared& shared) {
    return shared.address().empty() && shared.target_port() == key.socket.port &&
           shared.udp() == key.socket.udp;
  };
  if (workload == nullptr || std::ranges::none_of(workload->shared(), leads_here)) return false;
  if (!IsNode(catalog, seen.host)) return seen.host == kNoHost;
  const std::string client = key.client.first.ToString();
  const pb::SourceHost& node = *catalog.NodeOf(seen.host);
  return std::ranges::count(node.addresses(), client) + std::ranges::count(node.gateways(), client) > 0;
}

}  // namespace ripplemap
