// The parts of a perimeter that concern Kubernetes pods.
#include <fmt/format.h>

#include "engine/catalog/probes.h"
#include "questions/perimeter/perimeter.h"

namespace ripplemap::perimeter {

bool Perimeter::MayBePods(ServiceId id) const {
  if (clusters_.OfService(id) != nullptr) return clusters_.RunsInPods(id);
  return clusters_.empty() || graph_.entry(id).labels().contains(kNamespaceLabel);
}

void Perimeter::LeaveOutUnguardable() {
  std::vector<ServiceId> left_out;
  std::ranges::copy_if(graph_.services(), std::back_inserter(left_out), [this](ServiceId id) {
    return inside_[id] && (request_.pods ? !MayBePods(id) : clusters_.RunsInPods(id));
  });
  if (left_out.empty()) return;
  has_left_out_ = true;
  for (const ServiceId id : left_out) inside_[id] = false;
  summary_.add_warnings(
      fmt::format("LEFT OUT: these rules can't guard {}, such as {}. Write the format {} too.",
                  query::Count(left_out.size(), "service"), graph_.name(left_out.front()),
                  request_.pods ? "nftables" : "kubernetes"));
}

AddressSet Perimeter::SourcesOfService(ServiceId id) const {
  const Cluster* cluster = clusters_.OfService(id);
  if (cluster == nullptr) return SourcesOf(graph_, {.from = id});
  AddressSet sources = cluster->nodes;
  if (clusters_.RunsInPods(id)) sources.Add(cluster->pods);
  return sources;
}

Risk Perimeter::RiskOfWholeCluster(ServiceId caller) const {
  return {
      Risk::kCluster,
      fmt::format("NOT GUARDED: pods of the source {} call, and may move to any of its addresses. So what "
                  "they call admits all of its pods and nodes.",
                  clusters_.OfService(caller)->name)};
}

std::optional<Risk> Perimeter::RiskOfNewNodes(ServiceId member, const Cluster& cluster,
                                              const AddressSet& sources) const {
  AddressSet networks;
  for (const Passage& line : list_.allowed) {
    if (line.to == member && line.IsOfPrefix()) networks.Add(*line.addresses);
  }
  if (sources.Without(networks).empty()) return std::nullopt;
  return Risk{Risk::kNodes,
              fmt::format("MAY CUT: {} admits the nodes that the source {} has today, and so cuts calls from "
                          "or through one that joins later. Allow their networks in the reviewed list.",
                          graph_.name(member), cluster.name)};
}

void Perimeter::WarnOfCallingPods() {
  if (request_.pods) return;
  for (const auto& [id, member] : members_) {
    for (const ServiceId caller : member.clients.services) {
      const Cluster* cluster = clusters_.OfService(caller);
      if (cluster == nullptr) continue;
      if (clusters_.RunsInPods(caller)) risks_.insert(RiskOfWholeCluster(caller));
      if (const auto risk = RiskOfNewNodes(id, *cluster, SourcesOfService(caller))) risks_.insert(*risk);
    }
  }
}

bool Perimeter::IsPodUnknown(const query::Channel& channel, const Passage& passage) const {
  // Every node lets its own programs reach its pods, so no policy needs to name them.
  if (!request_.pods || passage.from != kNoService || IsKubelet(channel.traffic->owner())) return false;
  if (clusters_.IsDns(passage.to, channel.traffic->port())) return false;
  if (passage.host == kNoHost) return clusters_.IsPods(*passage.addresses);
  // On a watched node, a pod's programs have the name of its workload.
  if (clusters_.OfHost(passage.host) != nullptr && channel.IsFromNoService() &&
      channel.doubt == pb::CONFIRMED)
    return false;
  if (graph_.catalog().ServicesOn(passage.host).empty()) return unlisted_sources_.contains(passage.host);
  const auto admitted = [&](ServiceId caller) {
    const bool inward = passage.to != kNoService && inside_[passage.to];
    if (inward && !members_.at(passage.to).clients.services.contains(caller)) return false;
    if (!request_.egress || !inside_[caller]) return true;
    const Servers& servers = members_.at(caller).servers;
    return passage.to != kNoService ? servers.services.contains(passage.to)
                                    : passage.server && servers.others.contains(*passage.server);
  };
  return channel.IsFromNoService() || !std::ranges::all_of(channel.clients, admitted);
}

}  // namespace ripplemap::perimeter
