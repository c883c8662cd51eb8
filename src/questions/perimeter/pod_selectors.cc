#include "questions/perimeter/pod_selectors.h"

#include <absl/strings/ascii.h>
#include <regex>

#include "engine/catalog/pods.h"
#include "plumbing/base/error.h"

namespace ripplemap::perimeter {
namespace {

constexpr size_t kMaxLabelValue = 63;
constexpr std::array kVersionLabels = {"version", "app.kubernetes.io/version", "helm.sh/chart"};

// One that `pods` have and `other` don't.
std::optional<Label> LabelOnlyOf(const Pods& pods, const Pods& other) {
  for (const auto& label : pods.labels) {
    if (!Pods{{label}}.Match(other)) return label;
  }
  return std::nullopt;
}

bool AreOfJobs(const Pods& pods) { return pods.one_of.contains(kJobLabel); }

}  // namespace

PodSelectors::PodSelectors(const Perimeter& perimeter, std::string pod_label)
    : graph_(perimeter.graph()), clusters_(perimeter.clusters()), pod_label_(std::move(pod_label)) {
  constexpr size_t kLongestKey = 317;
  if (pod_label_.size() > kLongestKey || !std::ranges::all_of(pod_label_, absl::ascii_isgraph))
    throw Error("the pod label can't be a Kubernetes label's key");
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
    for (const auto& [key, values] : pods.one_of) {
      if (pods.labels.contains(key)) continue;
      for (const std::string& value : values)
        by_namespace_and_label_[{pods.namespace_labels, {key, value}}].push_back(id);
    }
    by_namespace_and_label_[{pods.namespace_labels, {}}].push_back(id);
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
  const std::vector<ServiceId>* fewest = &by_namespace_and_label_.at({selector.namespace_labels, {}});
  for (const auto& label : selector.labels) {
    const std::vector<ServiceId>& ids = by_namespace_and_label_.at({selector.namespace_labels, label});
    if (ids.size() < fewest->size()) fewest = &ids;
  }
  std::vector<ServiceId> matched;
  std::ranges::copy_if(*fewest, std::back_inserter(matched),
                       [&](ServiceId id) { return id != but && selector.Match(PodsOf(id)); });
  return matched;
}

Pods PodSelectors::FixedSelectorOf(ServiceId id) const {
  return clusters_.RunsInPods(id) ? clusters_.SelectorOf(id) : Pods();
}

// A label that holds a workload's name lasts as long as that name.
Labels PodSelectors::NamingLabelsOf(ServiceId id) const {
  Labels labels = PodsOf(id).labels;
  if (labels.contains(pod_label_)) return {*labels.find(pod_label_)};
  std::erase_if(labels, [&](const auto& label) {
    return label.first.ends_with(kJobLabel) || !graph_.name(id).ends_with("/" + label.second);
  });
  return labels;
}

// Only by what no rollout can change. The pods may come to have any value of a key that they have already.
Pods PodSelectors::WithoutOthers(Pods selector, ServiceId id) const {
  const Pods& own = PodsOf(id);
  const bool of_one_kind = !graph_.catalog().WorkloadOf(id)->kubernetes().several_kinds();
  for (const ServiceId other : Matching(selector, id)) {
    if (!selector.Match(PodsOf(other))) continue;
    Pods others = FixedSelectorOf(other);
    std::erase_if(others.labels, [&](const auto& label) { return own.labels.contains(label.first); });
    if (of_one_kind && AreOfJobs(own) && !AreOfJobs(PodsOf(other))) {
      selector.one_of[kJobLabel];
    } else if (of_one_kind && !AreOfJobs(own) && AreOfJobs(PodsOf(other)) && !FixedSelectorOf(id).empty()) {
      selector.absent.insert(kJobLabel);
    } else if (const std::optional<Label> label = LabelOnlyOf(others, own)) {
      selector.without.insert(*label);
    }
  }
  return selector;
}

Pods PodSelectors::Narrowed(ServiceId id, std::string& changing_label) const {
  if (!clusters_.RunsInPods(id)) return PodsOf(id);
  Pods selector = FixedSelectorOf(id);
  if (!selector.empty()) return WithoutOthers(selector, id);

  const Labels naming = selector.labels = NamingLabelsOf(id);
  if (!naming.empty()) {
    if (Pods named = WithoutOthers(selector, id); Matching(named, id).empty()) return named;
  }
  selector.labels = PodsOf(id).labels;
  for (const char* key : kVersionLabels) {
    if (selector.labels.size() > 1) selector.labels.erase(key);
  }
  for (const auto& label : selector.labels) {
    if (!naming.contains(label.first)) changing_label += (changing_label.empty() ? "" : " or ") + label.first;
  }
  return WithoutOthers(selector, id);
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
  if (!clusters_.RunsInPods(id)) return false;
  // A pod's call that has entered at a node is on the map as that node's too.
  const bool has_front =
      HasHostPort(graph_.catalog(), id) || !graph_.catalog().WorkloadOf(id)->shared().empty();
  const Door door = has_front ? Door::kClusterIp : Door::kPod;
  const bool only_pods =
      clients.outsiders.empty() && clients.hosts.empty() &&
      std::ranges::all_of(clients.services, [this](ServiceId caller) { return CanSelect(caller); });
  return MayArriveFromNode(door, only_pods);
}

void PodSelectors::RequireValid(ServiceId id) const {
  static const std::regex kNamespace("[a-z0-9]([-a-z0-9]*[a-z0-9])?");
  static const std::regex kValue("[A-Za-z0-9]([-_.A-Za-z0-9]*[A-Za-z0-9])?");
  const Pods& pods = PodsOf(id);
  if (pods.labels.empty() && FixedSelectorOf(id).empty()) {
    throw Error(
        "the pods of {:?} have no lasting label, so no policy can name them; add one to its pod template",
        graph_.name(id));
  }
  if (clusters_.RunsInPods(id)) {
    // Whatever else their pods share, such as a version, the next workload may have too.
    if (!graph_.catalog().WorkloadOf(id)->kubernetes().several_kinds() || !FixedSelectorOf(id).empty() ||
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
