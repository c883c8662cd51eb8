// How a perimeter's policies pick out each service's pods.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "questions/perimeter/perimeter.h"
#include "questions/perimeter/pods.h"

namespace ripplemap::perimeter {

inline constexpr char kDefaultPodLabel[] = "app.kubernetes.io/name";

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
  // The workload's own selector, narrowed until it matches no other's pods, as far as labels allow.
  Pods SelectorOf(ServiceId id) const;
  // One of that selector's labels that is there only to narrow it, and that a rollout may change; or "".
  std::string ChangingLabelOf(ServiceId id) const;
  // The other services whose pods that selector still matches.
  std::vector<ServiceId> TwinsOf(ServiceId id) const { return Matching(SelectorOf(id), id); }
  // Throws Error if that selector has no label, or one that Kubernetes would refuse.
  void RequireValid(ServiceId id) const;

 private:
  void AddListed(ServiceId id);
  // The labels that Kubernetes doesn't let change.
  Pods FixedLabelsOf(ServiceId id) const;
  Pods Narrowed(ServiceId id, std::string& changing_label) const;
  std::vector<ServiceId> Matching(const Pods& selector, ServiceId but) const;

  const query::Graph& graph_;
  const Clusters& clusters_;
  const std::string pod_label_;
  const Cluster* cluster_ = nullptr;
  std::map<ServiceId, Pods> pods_;
  std::map<std::pair<Labels, Label>, std::vector<ServiceId>> by_namespace_and_label_;
};

}  // namespace ripplemap::perimeter
