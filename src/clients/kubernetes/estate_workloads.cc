// The part of Estate that describes a workload, by its makers, its pods and its namespace.
#include <algorithm>
#include <utility>

#include "clients/kubernetes/estate_parts.h"
#include "engine/catalog/budgets.h"
#include "engine/catalog/program_names.h"
#include "plumbing/base/log.h"

namespace ripplemap::kubernetes {
namespace {

// Kubernetes reserves the prefix. Add-ons, such as network plugins and meshes, take the suffix by custom, but
// so may anyone, so they are listed.
constexpr std::array kSystemNamespaces = {"kube-*",       "openshift-*",    "calico-system",
                                          "istio-system", "metallb-system", "tigera-operator"};

}  // namespace

bool Estate::Workload::Selects(const Labels& labels) const {
  return blueprints.empty() || std::ranges::any_of(blueprints, [&](const auto& blueprint) {
           return std::ranges::includes(labels, blueprint.second.selector.labels);
         });
}

Limits Estate::Workload::OfMakers() const {
  Limits limits = heritage.limits;
  for (const auto& [key, blueprint] : blueprints) limits.Tighten(blueprint.pods.limits);
  return limits;
}

void Estate::Heritage::Add(Heritage more) {
  limits.Tighten(more.limits);
  origins.merge(more.origins);
}

Limits Estate::LimitsIn(const std::string& name_space) const {
  const auto matches = [&](std::string_view pattern) { return MatchesPattern(pattern, name_space); };
  if (name_space == cluster_.own_namespace() || std::ranges::any_of(kSystemNamespaces, matches) ||
      std::ranges::any_of(cluster_.exempt_namespaces(), matches)) {
    return {.budget_ppm = 0};
  }
  const auto uid = uids_.find(Key("", {"Namespace", name_space}));
  return uid == uids_.end() ? Limits() : namespace_limits_.at(uid->second);
}

pb::Workload Estate::Describe(const std::string& name, const Workload& workload) const {
  Traits all{.limits = LimitsIn(workload.name_space)};
  std::optional<Labels> pod_labels;
  std::optional<Selector> selector;
  const auto select = [&](const Selector& more) {
    (selector ? *selector : selector.emplace(more)).KeepCommon(more);
  };
  bool has_own_budget = false;
  const auto add = [&](const Traits& traits) {
    // A pod that was relabelled, to take it out of service, takes no label from the others.
    if (!pod_labels) pod_labels = traits.labels;
    if (workload.Selects(traits.labels)) KeepCommon(*pod_labels, traits.labels);
    all.limits.Tighten(traits.limits);
    all.ports.insert(traits.ports.begin(), traits.ports.end());
    all.probe_ports.insert(traits.probe_ports.begin(), traits.probe_ports.end());
    all.host_network |= traits.host_network;
    has_own_budget |= traits.limits.budget_ppm.has_value();
  };
  Labels own_labels;
  std::set<std::string> kinds;
  for (const auto& [key, blueprint] : workload.blueprints) {
    add(blueprint.pods);
    kinds.insert(blueprint.kind);
    select(blueprint.selector);
    own_labels.insert(blueprint.labels.begin(), blueprint.labels.end());
  }
  if (const auto rollout = rollouts_.find(name); rollout != rollouts_.end()) {
    for (const auto& revision : rollout->second) select(revision.second);
  }
  for (const Variant& variant : workload.variants) add(variant.traits);
  Heritage makers = {workload.OfMakers(), workload.heritage.origins};
  if (workload.kind == "Pod" && name.ends_with(kReleased)) {
    // No watch need have seen it go.
    const std::string origin = name.substr(0, name.rfind(kReleased));
    makers.Add({workloads_.contains(origin) ? workloads_.at(origin).OfMakers() : Limits(), {origin}});
  }
  // An operator's budget may be from before a server of its name came or went.
  if (const std::string suffix = SuffixOf(workload.kind); !suffix.empty())
    makers.origins.insert(name.ends_with(suffix) ? name.substr(0, name.size() - suffix.size())
                                                 : name + suffix);
  makers.origins.merge(former_names_.Of(name));
  makers.origins.erase(name);
  all.limits.Tighten(makers.limits);
  // One pod's short setting doesn't speak for another that has none.
  const auto is_unset = [](const Variant& variant) { return variant.traits.limits.longest_request_ms == 0; };
  if (makers.limits.longest_request_ms == 0 && LimitsIn(workload.name_space).longest_request_ms == 0 &&
      std::ranges::any_of(workload.variants, is_unset))
    all.limits.longest_request_ms = LongerRequest(0, all.limits.longest_request_ms);
  if (!all.limits.mistake.empty())
    LogWarning("exempt, since an annotation can't be read",
               {{"workload", name}, {"why", all.limits.mistake}});

  Labels labels = {{"namespace", workload.name_space}};  // of two with one key, the first stays
  if (!cluster_.name().empty()) labels.emplace("cluster", cluster_.name());
  labels.insert(pod_labels->begin(), pod_labels->end());
  labels.merge(own_labels);

  pb::Workload described;
  described.set_name(name);
  described.mutable_labels()->insert(labels.begin(), labels.end());
  if (all.limits.budget_ppm) described.set_budget_ppm(*all.limits.budget_ppm);
  described.set_longest_request_ms(all.limits.longest_request_ms);
  described.mutable_origins()->Assign(makers.origins.begin(), makers.origins.end());
  described.set_watched_only(all.limits.has_custom_owner && !has_own_budget);
  routes_.Describe(workload.name_space, *pod_labels, described, all.ports);
  AddPorts(all.ports, *described.mutable_ports());
  described.mutable_probe_ports()->Assign(all.probe_ports.begin(), all.probe_ports.end());
  pb::Workload::Kubernetes& details = *described.mutable_kubernetes();
  details.set_cluster(cluster_.name());
  details.set_namespace_name(workload.name_space);
  details.set_kind(workload.kind);
  details.set_several_kinds(kinds.size() > 1);
  if (makers.limits.budget_ppm) details.set_makers_budget_ppm(*makers.limits.budget_ppm);
  details.set_makers_longest_request_ms(makers.limits.longest_request_ms);
  details.set_host_network(all.host_network);
  details.mutable_pod_labels()->insert(pod_labels->begin(), pod_labels->end());
  if (selector) selector->Describe(details);
  return described;
}

}  // namespace ripplemap::kubernetes
