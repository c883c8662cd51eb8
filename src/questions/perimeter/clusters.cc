#include "questions/perimeter/clusters.h"

#include <algorithm>

namespace ripplemap::perimeter {
namespace {

void AddAll(const google::protobuf::RepeatedPtrField<std::string>& texts, AddressSet& set) {
  for (const std::string& text : texts) {
    if (const std::optional<AddressRange> range = AddressRange::Parse(text)) set.Add(*range);
  }
}

}  // namespace

Clusters::Clusters(const Catalog& catalog) : catalog_(catalog) {
  for (HostId host = 0; host < catalog.host_count(); ++host) {
    const pb::SourceHost* node = catalog.NodeOf(host);
    if (node == nullptr || !node->kubernetes()) continue;
    Cluster& cluster = clusters_[node->source()];
    cluster.name = node->source();
    if (node->end_us() != 0) continue;
    cluster.nodes.Add(OwnAddressesOf(host));
    AddAll(node->pod_ranges(), cluster.pods);
    // Some network plugins take addresses from elsewhere than the node's range.
    for (const auto& lease : catalog.InstancesOn(host)) AddAll(lease->data.addresses(), cluster.pods);
  }
}

const Cluster* Clusters::OfService(ServiceId id) const {
  const pb::Workload* workload = id < catalog_.service_count() ? catalog_.WorkloadOf(id) : nullptr;
  const auto found = workload == nullptr ? clusters_.end() : clusters_.find(workload->source());
  return found == clusters_.end() ? nullptr : &found->second;
}

const Cluster* Clusters::OfHost(HostId id) const {
  const pb::SourceHost* node = id == kNoHost ? nullptr : catalog_.NodeOf(id);
  return node == nullptr || !node->kubernetes() ? nullptr : &clusters_.at(node->source());
}

bool Clusters::RunsInPods(ServiceId id) const {
  return OfService(id) != nullptr && !catalog_.WorkloadOf(id)->kubernetes().host_network();
}

Pods Clusters::PodsOf(ServiceId id) const {
  const pb::Workload::Kubernetes& workload = catalog_.WorkloadOf(id)->kubernetes();
  Pods pods = {{workload.selector().begin(), workload.selector().end()},
               {{kNamespaceNameLabel, workload.namespace_name()}}};
  pods.labels.insert(workload.pod_labels().begin(), workload.pod_labels().end());
  return pods;
}

bool Clusters::IsDns(ServiceId id, uint32_t port) const {
  return port == kDnsPort && RunsInPods(id) && kClusterDns.Match(PodsOf(id));
}

AddressSet Clusters::OwnAddressesOf(HostId id) const {
  AddressSet addresses = AddressSetOf(catalog_.OwnAddresses(id));
  if (const pb::SourceHost* node = catalog_.NodeOf(id)) AddAll(node->gateways(), addresses);
  return addresses;
}

bool Clusters::IsPods(const AddressRange& addresses) const {
  return std::ranges::any_of(clusters_,
                             [&](const auto& cluster) { return cluster.second.IsPods(addresses); });
}

}  // namespace ripplemap::perimeter
