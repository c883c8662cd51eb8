// What rules need to know of the Kubernetes clusters that are watched.
#pragma once

#include <map>
#include <string>

#include "engine/catalog/catalog.h"
#include "questions/perimeter/address_set.h"
#include "questions/perimeter/pods.h"

namespace ripplemap::perimeter {

inline constexpr uint16_t kDnsPort = 53;
inline const Pods kClusterDns = {{{"k8s-app", "kube-dns"}}, {{kNamespaceNameLabel, "kube-system"}}};

inline const Pods kDnsCache = {{{"k8s-app", "node-local-dns"}}, kClusterDns.namespace_labels};
inline constexpr char kJobLabel[] = "job-name";  // Kubernetes gives it to every pod of a Job

// A pod may move to any node and get any pod's address, so rules name these sets only as wholes.
struct Cluster {
  std::string name;
  AddressSet nodes;  // with the gateways from which they call pods
  AddressSet pods;
  AddressSet dns;              // where a cache on a node's own network may answer lookups, in place of pods
  bool has_dns_cache = false;  // pods of kDnsCache do, as where Cilium redirects lookups
  bool runs_cilium = false;    // whose ipBlock matches no node, unless it is set to

  bool IsPods(const AddressRange& range) const { return pods.Covers(range) && !nodes.Covers(range); }
};

// Immutable. The catalog must outlive it.
class Clusters {
 public:
  explicit Clusters(const Catalog& catalog);

  bool empty() const { return clusters_.empty(); }
  // Each is null if it belongs to none, as kNoService and kNoHost don't.
  const Cluster* OfService(ServiceId id) const;
  const Cluster* OfHost(HostId id) const;
  // Whether it is a cluster's workload, and not on its nodes' network.
  bool RunsInPods(ServiceId id) const;
  // That of its controller, which can't change. It is empty for a Job, or if the controller is not watched.
  Pods SelectorOf(ServiceId id) const;
  // With every label that they all have, if it does.
  Pods PodsOf(ServiceId id) const;
  // Whether it is the cluster's DNS, which policies let every pod reach.
  bool IsDns(ServiceId id, uint32_t port) const;
  // With its gateways, and without its pods'.
  AddressSet OwnAddressesOf(HostId id) const;
  // Whether some cluster gives these addresses to pods.
  bool IsPods(const AddressRange& addresses) const;

 private:
  void AddWorkload(ServiceId id, Cluster& cluster) const;

  const Catalog& catalog_;
  std::map<std::string, Cluster> clusters_;
};

}  // namespace ripplemap::perimeter
