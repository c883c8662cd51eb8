// How a perimeter's policies pick out each service's pods.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "questions/perimeter/perimeter.h"
#include "questions/perimeter/pods.h"

namespace ripplemap::perimeter {

inline constexpr char kDefaultPodLabel[] = "app.kubernetes.io/name";

// The kind of address at which a call enters. kNode is a NodePort, a hostPort or an external address.
enum class Door { kPod, kClusterIp, kNode };

// Whether the callee may see a node's address in place of its caller's.
constexpr bool MayArriveFromNode(Door door, bool from_pod) {
  return door == Door::kNode || (door == Door::kClusterIp && !from_pod);
}

// A watched workload's pods have the labels that its cluster reports. Those of a catalog file's service have
// `pod_label`, with its catalog label of that key, or else its name. Immutable. The perimeter must outlive
// it.
class PodSelectors {
 public:
  // Throws Error if the services inside are of several clusters.
  PodSelectors(const Perimeter& perimeter, std::string pod_label);

  // The one that the policies are for, or null if it isn't watched.
  const Cluster* cluster() const { return cluster_; }
  // Whether the selectors for `services` match the pods of `id`, which may be kNoService.
  bool Select(const std::set<ServiceId>& services, ServiceId id) const;
  // Whether a node may masquerade some of a member's clients, as it does those of a Service that are no pods.
  bool IsCalledThroughNodes(ServiceId id, const Clients& clients) const;
  // Whether it runs in pods there, on a network of their own. The methods below are only for those that do.
  bool CanSelect(ServiceId id) const { return pods_.contains(id); }
  // With every label that they all have.
  const Pods& PodsOf(ServiceId id) const { return pods_.at(id); }
  // Its controller's whole selector, or else the labels that name it. It leaves out others' pods as far as
  // lasting labels allow.
  Pods SelectorOf(ServiceId id) const;
  // The keys in that selector whose values a rollout may change, or "".
  std::string ChangingLabelOf(ServiceId id) const;
  // The other services whose pods that selector still matches.
  std::vector<ServiceId> TwinsOf(ServiceId id) const { return Matching(SelectorOf(id), id); }
  // Throws Error if that selector has no label, or one that Kubernetes would refuse.
  void RequireValid(ServiceId id) const;

 private:
  void AddListed(ServiceId id);
  // The one that Kubernetes doesn't let change.
  Pods FixedSelectorOf(ServiceId id) const;
  Labels NamingLabelsOf(ServiceId id) const;
  Pods WithoutOthers(Pods selector, ServiceId id) const;
  Pods Narrowed(ServiceId id, std::string& changing_label) const;
  std::vector<ServiceId> Matching(const Pods& selector, ServiceId but) const;

  const query::Graph& graph_;
  const Clusters& clusters_;
  const std::string pod_label_;
  const Cluster* cluster_ = nullptr;
  std::map<ServiceId, Pods> pods_;
  std::map<std::pair<Labels, Label>, std::vector<ServiceId>> by_namespace_and_label_;  // or no label
};

}  // namespace ripplemap::perimeter
