#include "questions/perimeter/pod_selectors.h"

#include <regex>

#include "engine/catalog/pods.h"
#include "plumbing/base/error.h"

namespace ripplemap::perimeter {
namespace {

constexpr size_t kMaxLabelValue = 63;
constexpr std::array kVersionLabels = {"version", "app.kubernetes.io/version", "helm.sh/chart"};
constexpr std::array kKindsThatRollOut = {"Deployment", "StatefulSet", "DaemonSet", "ReplicaSet"};

// One that `pods` have and `other` don't.
std::optional<Label> LabelOnlyOf(const Pods& pods, const Pods& other) {
  for (const auto& label : pods.labels) {
    if (!Pods{{label}}.Match(other)) return label;
  }
  return std::nullopt;
}

}  // namespace

PodSelectors::PodSelectors(const Perimeter& perimeter, std::string pod_label)
    : graph_(perimeter.graph()), clusters_(perimeter.clusters()), pod_label_(std::move(pod_label)) {
  for (const auto& member : perimeter.members()) {
    const Cluster* its = clusters_.OfService(member.first);
    if (its == nullptr) continue;
    if (cluster_ != nullptr && its != cluster_) {
      throw Error("a file of policies is for one cluster, but {:?} and {:?} both have services inside",
                  cluster_->name, its->name);
    }
    cluster_ = its;
  }
  for (const ServiceId id : graph_.services()) {
    if (!perimeter.MayBePods(id)) continue;
    if (clusters_.OfService(id) == nullptr) {
      AddListed(id);
    } else if (clusters_.OfService(id) == cluster_) {
      pods_[id] = clusters_.PodsOf(id);
    }
  }
  for (const auto& [id, pods] : pods_) {
    for (const auto& label : pods.labels)
      by_namespace_and_label_[{pods.namespace_labels, label}].push_back(id);
  }
}

void PodSelectors::AddListed(ServiceId id) {
  const auto& labels = graph_.entry(id).labels();
  Pods& pods = pods_[id];
  pods.labels[pod_label_] = labels.contains(pod_label_) ? labels.at(pod_label_) : graph_.name(id);
  if (labels.contains(kNamespaceLabel) && !labels.at(kNamespaceLabel).empty())
    pods.namespace_labels[kNamespaceNameLabel] = labels.at(kNamespaceLabel);
}

std::vector<ServiceId> PodSelectors::Matching(const Pods& selector, ServiceId but) const {
  const std::vector<ServiceId>* fewest = nullptr;
  for (const auto& label : selector.labels) {
    const std::vector<ServiceId>& ids = by_namespace_and_label_.at({selector.namespace_labels, label});
    if (fewest == nullptr || ids.size() < fewest->size()) fewest = &ids;
  }
  std::vector<ServiceId> matched;
  if (fewest == nullptr) return matched;
  std::ranges::copy_if(*fewest, std::back_inserter(matched),
                       [&](ServiceId id) { return id != but && selector.Match(PodsOf(id)); });
  return matched;
}

Pods PodSelectors::FixedLabelsOf(ServiceId id) const {
  if (!clusters_.RunsInPods(id)) return {};
  const auto& fixed = graph_.catalog().WorkloadOf(id)->kubernetes().selector();
  return {{fixed.begin(), fixed.end()}};
}

// A selector can't change, while a rollout may change any other label, so those are used only where needed.
Pods PodSelectors::Narrowed(ServiceId id, std::string& changing_label) const {
  const Pods& own = PodsOf(id);
  Pods selector = own;
  if (!clusters_.RunsInPods(id)) return selector;
  if (Labels fixed = FixedLabelsOf(id).labels; !fixed.empty()) {
    selector.labels = std::move(fixed);
  } else if (own.labels.contains(pod_label_)) {
    selector.labels = {*own.labels.find(pod_label_)};
  } else {
    for (const char* key : kVersionLabels) {
      if (selector.labels.size() > 1) selector.labels.erase(key);
    }
  }
  if (FixedLabelsOf(id).labels.empty() &&
      std::ranges::count(kKindsThatRollOut, graph_.catalog().WorkloadOf(id)->kubernetes().kind()) > 0) {
    for (const auto& label : selector.labels)
      changing_label += (changing_label.empty() ? "" : " or ") + label.first;
  }
  for (const ServiceId other : Matching(selector, id)) {
    if (!selector.Match(PodsOf(other))) continue;
    if (const std::optional<Label> fixed = LabelOnlyOf(FixedLabelsOf(other), own)) {
      selector.without.insert(*fixed);
    } else if (const std::optional<Label> label = LabelOnlyOf(own, PodsOf(other))) {
      changing_label = selector.labels.insert(*label).first->first;
    } else if (const std::optional<Label> others = LabelOnlyOf(PodsOf(other), own)) {
      changing_label = selector.without.insert(*others).first->first;
    }
  }
  return selector;
}

Pods PodSelectors::SelectorOf(ServiceId id) const {
  std::string changing_label;
  return Narrowed(id, changing_label);
}

std::string PodSelectors::ChangingLabelOf(ServiceId id) const {
  std::string changing_label;
  Narrowed(id, changing_label);
  return changing_label;
}

bool PodSelectors::Select(const std::set<ServiceId>& services, ServiceId id) const {
  return services.contains(id) || (CanSelect(id) && std::ranges::any_of(services, [&](ServiceId other) {
                                     if (!CanSelect(other)) return false;
                                     Pods selector = SelectorOf(other);
                                     // A service with no namespace in the catalog may be in any.
                                     if (PodsOf(id).namespace_labels.empty())
                                       selector.namespace_labels.clear();
                                     return selector.Match(PodsOf(id));
                                   }));
}

bool PodSelectors::IsCalledThroughNodes(ServiceId id, const Clients& clients) const {
  return clusters_.RunsInPods(id) &&
         (!graph_.catalog().WorkloadOf(id)->shared().empty() || HasHostPort(graph_.catalog(), id)) &&
         (!clients.outsiders.empty() || !clients.hosts.empty() ||
          !std::ranges::all_of(clients.services, [this](ServiceId caller) { return CanSelect(caller); }));
}

void PodSelectors::RequireValid(ServiceId id) const {
  static const std::regex kNamespace("[a-z0-9]([-a-z0-9]*[a-z0-9])?");
  static const std::regex kValue("[A-Za-z0-9]([-_.A-Za-z0-9]*[A-Za-z0-9])?");
  const Pods& pods = PodsOf(id);
  if (pods.labels.empty()) {
    throw Error(
        "the pods of {:?} have no lasting label, so no policy can name them; add one to its pod template",
        graph_.name(id));
  }
  if (clusters_.RunsInPods(id)) {
    // Whatever else their pods share, such as a version, the next workload may have too.
    if (!graph_.catalog().WorkloadOf(id)->kubernetes().several_kinds() || !FixedLabelsOf(id).labels.empty() ||
        pods.labels.contains(pod_label_))
      return;
    throw Error(
        "{:?} is several workloads of one name, and no selector names just their pods; give their pod "
        "templates the same {}",
        graph_.name(id), pod_label_);
  }
  for (const auto& [key, name] : pods.namespace_labels) {
    if (name.size() <= kMaxLabelValue && std::regex_match(name, kNamespace)) continue;
    throw Error("service {:?}: its label {} is {:?}, which can't be the name of a Kubernetes namespace",
                graph_.name(id), kNamespaceLabel, name);
  }
  const std::string& value = pods.labels.at(pod_label_);
  if (value.size() <= kMaxLabelValue && std::regex_match(value, kValue)) return;
  throw Error(
      "service \"{}\": \"{}\" can't be a Kubernetes label value; in the catalog, give it the label {} "
      "with its pods' value",
      graph_.name(id), value, pod_label_);
}

}  // namespace ripplemap::perimeter
