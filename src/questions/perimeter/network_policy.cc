#include "questions/perimeter/network_policy.h"

#include "plumbing/base/error.h"
#include "questions/perimeter/policy_risks.h"
#include "questions/perimeter/policy_writer.h"
#include "questions/perimeter/rule_names.h"

namespace ripplemap::perimeter {
namespace {

std::vector<std::string> Limits(const Perimeter& perimeter, const std::string& outdated) {
  std::vector<std::string> limits = {
      fmt::format("Apply it with: kubectl apply -f FILE && kubectl delete networkpolicy -A -l '{}'",
                  outdated),
      "No policy guards pods on their node's network, nor any pod against its own node."};
  const auto watched = [&](const auto& member) { return perimeter.clusters().RunsInPods(member.first); };
  if (std::ranges::all_of(perimeter.members(), watched)) return limits;
  limits.insert(
      limits.end(),
      {"Services are matched as pods. A caller that runs outside the cluster needs its host reviewed.",
       "A service with no namespace label is guarded only in the namespace in which this is applied.",
       "A policy closes every port of its pods that no policy opens, such as one for metrics."});
  if (perimeter.request().egress)
    limits.emplace_back(
        "It also cuts calls to DNS, unless they were recorded or another policy allows them.");
  for (const query::Channel& channel : perimeter.graph().unexplained()) {
    const auto server =
        channel.to == kNoService ? Address::Parse(channel.traffic->server_address()) : std::nullopt;
    if (!server || !perimeter.HostsAMember(perimeter.graph().catalog().FindHost(*server))) continue;
    limits.push_back(fmt::format("BLOCKED if that port is a pod's: {} -> {}",
                                 query::CallerOf(*channel.traffic), query::ServerOf(*channel.traffic)));
  }
  return limits;
}

Leaks LeaksOf(const Perimeter& perimeter, const PodSelectors& selectors) {
  const auto passes = [&perimeter, &selectors](const Unproven& traffic) {
    const Passage& passage = traffic.passage;
    if (!passage.complete()) return false;
    const auto member = perimeter.members().find(passage.from);
    if (perimeter.request().egress && member != perimeter.members().end()) {
      const Servers& servers = member->second.servers;
      if (passage.server ? !servers.others.contains(*passage.server)
                         : !selectors.Select(servers.services, passage.to))
        return false;
    }
    // No policy limits a program that is no service's.
    if (!traffic.inward) return true;
    const Clients& clients = perimeter.members().at(passage.to).clients;
    if (passage.from != kNoService)
      return selectors.Select(clients.services, passage.from) ||
             selectors.Select(clients.candidates, passage.from);
    return clients.hosts.contains(passage.host) || selectors.IsCalledThroughNodes(passage.to, clients) ||
           std::ranges::count(perimeter.graph().HostsOf(passage.to), passage.host) > 0 ||
           (passage.addresses && clients.outsiders.Covers(*passage.addresses));
  };
  // The call of an unknown pod passes only if it is in truth the node's.
  return [passes](const Unproven& traffic) {
    return !passes(traffic) ? Passing::kNone : traffic.pod_unknown ? Passing::kSome : Passing::kAll;
  };
}

Request ForPods(Request request) {
  request.pods = true;
  return request;
}

// A policy closes all of a pod's ports, so it would cut a service outside that it can't tell from its own.
void RequireWholePods(const Perimeter& perimeter, const PodSelectors& selectors) {
  for (const auto& member : perimeter.members()) {
    for (const ServiceId twin : selectors.TwinsOf(member.first)) {
      if (perimeter.IsInside(twin)) continue;
      throw Error(
          "no lasting label tells the pods of \"{}\" from those of \"{}\", whose policy would cut it off; "
          "put both "
          "inside",
          perimeter.graph().name(twin), perimeter.graph().name(member.first));
    }
  }
}

}  // namespace

NetworkPolicies::NetworkPolicies(const query::Graph& graph, Request request, std::string pod_label)
    : perimeter_(graph, ForPods(std::move(request))),
      selectors_(perimeter_, std::move(pod_label)),
      verdicts_(perimeter_, LeaksOf(perimeter_, selectors_), RisksOfPolicies(perimeter_, selectors_)) {
  perimeter_.RequireCatalog();
  RequireWholePods(perimeter_, selectors_);
}

std::string NetworkPolicies::Documents(const std::string& name) const {
  CheckRuleName(name);
  return WritePolicies(perimeter_, selectors_, name).yaml;
}

std::string NetworkPolicies::ToYaml(const std::string& name) const {
  CheckRuleName(name);
  const PolicyFile file = WritePolicies(perimeter_, selectors_, name);
  verdicts_.RequireDecided();
  return verdicts_.Preamble(Limits(perimeter_, file.outdated)) + file.yaml;
}

void WarnOfUnknownPods(const Perimeter& perimeter, pb::Perimeter& answer) {
  const auto in_namespace = [&](const auto& member) {
    return perimeter.graph().entry(member.first).labels().contains(kNamespaceLabel);
  };
  if (std::ranges::none_of(perimeter.members(), in_namespace) || perimeter.Uncatalogued() != kNoService)
    return;
  const Perimeter of_pods(perimeter.graph(), ForPods(perimeter.request()));
  const auto unknown = std::ranges::count_if(of_pods.unproven(), [&](const Unproven& traffic) {
    return traffic.pod_unknown && (traffic.inward || perimeter.request().egress);
  });
  if (unknown == 0) return;
  answer.add_warnings(fmt::format(
      "POD UNKNOWN: these verdicts are those of nftables. Kubernetes policies may cut {} more, since nothing "
      "shows which pod calls. Their file's first lines list them.",
      query::Count(unknown, "channel")));
}

}  // namespace ripplemap::perimeter
