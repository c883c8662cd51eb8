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
  for (ServiceId id = 0; id < catalog.service_count() && !empty(); ++id) {
    if (const Cluster* cluster = OfService(id)) AddWorkload(id, clusters_.at(cluster->name));
  }
}

// NodeLocal DNSCache listens on a link-local address, and may also take the DNS Service's own.
void Clusters::AddWorkload(ServiceId id, Cluster& cluster) const {
  const pb::Workload& workload = *catalog_.WorkloadOf(id);
  const pb::Workload::Kubernetes& details = workload.kubernetes();
  const auto is_dns = [](const auto& socket) { return socket.port() == kDnsPort; };
  if (details.host_network() && std::ranges::any_of(workload.ports(), is_dns))
    cluster.dns.Add(*AddressRange::Parse("169.254.0.0/16"));
  if (!details.selector().contains("k8s-app") && !details.pod_labels().contains("k8s-app")) return;
  const Pods pods = PodsOf(id);
  cluster.runs_cilium |= pods.labels.at("k8s-app") == "cilium";
  cluster.has_dns_cache |= RunsInPods(id) && kDnsCache.Match(pods);
  if (!kClusterDns.Match(pods)) return;
  for (const pb::Workload::Shared& shared : workload.shared()) {
    const std::optional<AddressRange> address = AddressRange::Parse(shared.address());
    if (address && is_dns(shared) && shared.end_us() == 0) cluster.dns.Add(*address);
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

Pods Clusters::SelectorOf(ServiceId id) const {
  const pb::Workload::Kubernetes& workload = catalog_.WorkloadOf(id)->kubernetes();
  Pods pods = {{workload.selector().begin(), workload.selector().end()},
               {{kNamespaceNameLabel, workload.namespace_name()}}};
  for (const pb::Workload::Kubernetes::Requirement& part : workload.requirements()) {
    if (!part.negated()) {
      pods.one_of[part.key()].insert(part.values().begin(), part.values().end());
    } else if (part.values().empty()) {
      pods.absent.insert(part.key());
    } else {
      for (const std::string& value : part.values()) pods.without.emplace(part.key(), value);
    }
  }
  return pods;
}

Pods Clusters::PodsOf(ServiceId id) const {
  const pb::Workload::Kubernetes& workload = catalog_.WorkloadOf(id)->kubernetes();
  Pods pods = SelectorOf(id);
  pods.labels.insert(workload.pod_labels().begin(), workload.pod_labels().end());
  if (!workload.several_kinds() && (workload.kind() == "Job" || workload.kind() == "CronJob"))
    pods.one_of[kJobLabel];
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
