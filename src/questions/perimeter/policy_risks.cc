#include "questions/perimeter/policy_risks.h"

#include <fmt/format.h>

#include <algorithm>

#include "engine/catalog/pods.h"

namespace ripplemap::perimeter {
namespace {

class RiskFinder {
 public:
  RiskFinder(const Perimeter& perimeter, const PodSelectors& selectors)
      : perimeter_(perimeter),
        graph_(perimeter.graph()),
        clusters_(perimeter.clusters()),
        selectors_(selectors) {}

  std::set<Risk> Find() && {
    std::set<ServiceId> named;
    for (const auto& [id, member] : perimeter_.members()) {
      named.insert(id);
      named.insert(member.clients.services.begin(), member.clients.services.end());
      named.insert(member.clients.candidates.begin(), member.clients.candidates.end());
      AddClients(id, member.clients);
      if (!perimeter_.request().egress) continue;
      named.insert(member.servers.services.begin(), member.servers.services.end());
      AddServers(id, member.servers);
    }
    for (const ServiceId id : named) {
      if (clusters_.RunsInPods(id)) AddSelector(id);
    }
    return std::move(risks_);
  }

 private:
  void AddClients(ServiceId id, const Clients& clients) {
    const auto admit = [&](const Cluster& cluster, const AddressSet& sources) {
      if (const auto risk = perimeter_.RiskOfNewNodes(id, cluster, sources)) risks_.insert(*risk);
      AddPlugin(id, &cluster);
    };
    for (const std::set<ServiceId>* callers : {&clients.services, &clients.candidates}) {
      for (const ServiceId caller : *callers) {
        const Cluster* cluster = clusters_.OfService(caller);
        if (cluster != nullptr && !selectors_.CanSelect(caller))
          admit(*cluster, perimeter_.SourcesOfService(caller));
      }
    }
    for (const HostId host : clients.hosts) AddPlugin(id, clusters_.OfHost(host));
    if (!selectors_.IsCalledThroughNodes(id, clients)) return;
    admit(*selectors_.cluster(), selectors_.cluster()->nodes);
    risks_.insert(
        {Risk::kCluster,
         fmt::format(
             "NOT GUARDED: {} has clients that are no pods, and a node may hide their "
             "addresses. So it admits every node, and whoever calls it through one, as at a NodePort.",
             graph_.name(id))});
  }

  bool ListensOnNodes(ServiceId id) const {
    const auto is_node_port = [](const auto& shared) {
      return shared.address().empty() && shared.end_us() == 0;
    };
    return !selectors_.CanSelect(id) || HasHostPort(graph_.catalog(), id) ||
           std::ranges::any_of(graph_.catalog().WorkloadOf(id)->shared(), is_node_port);
  }

  void AddServers(ServiceId id, const Servers& servers) {
    for (const ServiceId callee : servers.services) {
      const Cluster* cluster = clusters_.OfService(callee);
      if (cluster == nullptr || !ListensOnNodes(callee)) continue;
      AddPlugin(id, cluster);
      risks_.insert(
          {Risk::kNodes,
           fmt::format("MAY CUT: {} may be called at the addresses of today's nodes, and not at those "
                       "of one that joins later. Write these policies again then.",
                       graph_.name(callee))});
    }
    for (const Destination& to : servers.others)
      AddPlugin(id, clusters_.OfHost(graph_.catalog().FindHost(to.address)));
  }

  // The member's policy names nodes of that cluster, which may be null, by address.
  void AddPlugin(ServiceId id, const Cluster* cluster) {
    if (cluster == nullptr || cluster != selectors_.cluster() || !cluster->runs_cilium) return;
    risks_.insert(
        {Risk::kPlugin,
         fmt::format("MAY CUT: the policy of {} names nodes by address, and Cilium matches none that "
                     "way unless it has policy-cidr-match-mode=nodes.",
                     graph_.name(id))});
  }

  void AddSelector(ServiceId id) {
    if (!selectors_.CanSelect(id)) {
      risks_.insert(perimeter_.RiskOfWholeCluster(id));
      return;
    }
    if (const std::string label = selectors_.ChangingLabelOf(id); !label.empty()) {
      risks_.insert({Risk::kLabels,
                     fmt::format("MAY CUT: only the label {} tells the pods of {} from another workload's. "
                                 "Write these policies again when a rollout changes it.",
                                 label, graph_.name(id))});
    }
    for (const ServiceId twin : selectors_.TwinsOf(id)) {
      risks_.insert({Risk::kLabels,
                     fmt::format("NOT GUARDED: no lasting label tells the pods of {} from those of {}, which "
                                 "get all that they do.",
                                 graph_.name(id), graph_.name(twin))});
    }
  }

  const Perimeter& perimeter_;
  const query::Graph& graph_;
  const Clusters& clusters_;
  const PodSelectors& selectors_;
  std::set<Risk> risks_;
};

}  // namespace

std::set<Risk> RisksOfPolicies(const Perimeter& perimeter, const PodSelectors& selectors) {
  return RiskFinder(perimeter, selectors).Find();
}

}  // namespace ripplemap::perimeter
