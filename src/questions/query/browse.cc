#include "questions/query/browse.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "questions/query/communities.h"
#include "questions/query/names.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {
namespace {

constexpr std::string_view kLabelPrefix = "label:";
constexpr char kBySite[] = "site";
constexpr char kByCommunity[] = "community";
constexpr char kByService[] = "service";
constexpr size_t kHubsListed = 12;
constexpr int kLinksListed = 2000;
constexpr size_t kFewestGroupsByDefault = 3;
constexpr size_t kMostGroupsByDefault = 100;
constexpr size_t kMostServicesDrawn = 30;

// Each grouping by a label, with the number of groups that it makes.
std::map<std::string, size_t> LabelGroupings(const Graph& graph) {
  std::map<std::string, std::set<std::string_view>> values;
  for (const ServiceId id : graph.services()) {
    for (const auto& [key, value] : graph.entry(id).labels()) values[key].insert(value);
  }
  std::map<std::string, size_t> groupings;
  for (const auto& [key, set] : values) groupings[fmt::format("{}{}", kLabelPrefix, key)] = set.size();
  return groupings;
}

// Every service if they fit in one picture, or else the most detailed label with few values.
std::string DefaultGrouping(const Graph& graph, const std::map<std::string, size_t>& labels) {
  if (graph.services().size() <= kMostServicesDrawn) return kByService;
  std::pair<size_t, std::string> best = {kFewestGroupsByDefault - 1, kByCommunity};
  for (const auto& [label, groups] : labels) {
    if (groups > best.first && groups <= kMostGroupsByDefault) best = {groups, label};
  }
  return best.second;
}

// Services with no calls are in none.
std::vector<std::string> CommunityNames(const Graph& graph) {
  const std::vector<ServiceId> leaders = FindCommunities(graph);
  std::vector<std::string> names(graph.size());
  for (const ServiceId id : graph.services()) {
    if (leaders[id] != id) names[id] = names[leaders[id]] = graph.name(leaders[id]) + " & co";
  }
  return names;
}

// Empty for a service that belongs to none.
std::string GroupOf(const Graph& graph, ServiceId id, const std::string& by) {
  if (by == kByService) return graph.name(id);
  if (by == kBySite) {
    std::set<std::string_view> sites;
    for (const HostId host : graph.HostsOf(id)) sites.insert(graph.catalog().host(host).site());
    return fmt::format("{}", fmt::join(sites, " + "));
  }
  const auto label = graph.entry(id).labels().find(by.substr(kLabelPrefix.size()));
  return label == graph.entry(id).labels().end() ? "" : label->second;
}

std::map<std::string, std::vector<ServiceId>> Members(const Graph& graph, const std::string& by) {
  const auto communities = by == kByCommunity ? CommunityNames(graph) : std::vector<std::string>();
  std::map<std::string, std::vector<ServiceId>> members;
  for (const ServiceId id : graph.services()) {
    members[by == kByCommunity ? communities[id] : GroupOf(graph, id, by)].push_back(id);
  }
  return members;
}

void AddGroups(const Graph& graph, pb::Overview& overview) {
  std::vector<uint32_t> position(graph.size());
  for (const auto& [name, services] : Members(graph, overview.by())) {
    pb::Overview::Group* group = overview.add_groups();
    group->set_name(name);
    for (const ServiceId id : services) {
      position[id] = overview.groups_size() - 1;
      group->add_services(graph.name(id));
    }
  }
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, uint32_t> counts;
  for (const ServiceId id : graph.services()) {
    for (const Arc& arc : graph.Outgoing(id)) {
      if (arc.kind == Kind::kCalls) ++counts[{position[id], position[arc.other]}];
    }
  }
  std::vector<std::pair<std::pair<uint32_t, uint32_t>, uint32_t>> links(counts.begin(), counts.end());
  std::ranges::sort(links, [](const auto& a, const auto& b) {
    return std::tie(b.second, a.first) < std::tie(a.second, b.first);
  });
  for (const auto& [ends, edges] : links) {
    if (ends.first == ends.second) {
      overview.mutable_groups(ends.first)->set_internal_edges(edges);
    } else if (overview.links_size() < kLinksListed) {
      pb::Overview::Link* link = overview.add_links();
      link->set_from(ends.first);
      link->set_to(ends.second);
      link->set_edges(edges);
    }
  }
}

void AddHubs(const Graph& graph, pb::Overview& overview) {
  std::vector<std::pair<int64_t, ServiceId>> ranked;
  for (const ServiceId id : graph.services()) {
    const auto callers = std::ranges::count(graph.Incoming(id), Kind::kCalls, &Arc::kind);
    if (callers > 0) ranked.emplace_back(-callers, id);
  }
  std::ranges::sort(ranked);
  ranked.resize(std::min(ranked.size(), kHubsListed));
  for (const auto& [rank, id] : ranked) {
    pb::Overview::Hub* hub = overview.add_hubs();
    hub->set_service(graph.name(id));
    hub->set_callers(-rank);
    hub->set_requests_per_s(graph.requests_per_s(id));
  }
}

// Copies the most used edges of one kind, and returns how many there are.
size_t ListEdges(std::initializer_list<std::span<const Arc>> lists, Kind kind, size_t limit,
                 google::protobuf::RepeatedPtrField<pb::Edge>& out) {
  std::vector<const pb::Edge*> edges;
  for (const std::span<const Arc> arcs : lists) {
    for (const Arc& arc : arcs) {
      if (arc.kind == kind) edges.push_back(arc.edge);
    }
  }
  std::ranges::stable_sort(edges, std::greater(), &pb::Edge::calls_per_request);
  for (size_t i = 0; i < std::min(limit, edges.size()); ++i) *out.Add() = *edges[i];
  return edges.size();
}

}  // namespace

pb::ServiceView ViewService(const Graph& graph, const std::string& name, size_t limit) {
  const ServiceId id = graph.Require(name);
  pb::ServiceView view;
  view.set_version(graph.map().version());
  *view.mutable_service() = graph.entry(id);
  view.set_requests_per_s(graph.requests_per_s(id));
  view.set_caller_count(ListEdges({graph.Incoming(id)}, Kind::kCalls, limit, *view.mutable_callers()));
  view.set_callee_count(ListEdges({graph.Outgoing(id)}, Kind::kCalls, limit, *view.mutable_callees()));
  view.set_order_count(
      ListEdges({graph.Incoming(id), graph.Outgoing(id)}, Kind::kPrecedes, limit, *view.mutable_order()));
  ServiceSet self(graph.size());
  self[id] = true;
  *view.mutable_unknowns() = FindUnknowns(graph, Touching(graph, self));
  return view;
}

pb::Overview ViewOverview(const Graph& graph, const std::string& by) {
  const std::map<std::string, size_t> labels = LabelGroupings(graph);
  std::vector<std::string> names = {kByCommunity, kBySite};
  if (graph.services().size() <= kMostServicesDrawn) names.insert(names.begin(), kByService);
  for (const auto& label : labels) names.push_back(label.first);
  if (!by.empty() && std::ranges::count(names, by) == 0) throw UnknownName("grouping", by, names);
  pb::Overview overview;
  overview.set_version(graph.map().version());
  overview.set_by(by.empty() ? DefaultGrouping(graph, labels) : by);
  overview.mutable_groupings()->Add(names.begin(), names.end());
  AddGroups(graph, overview);
  AddHubs(graph, overview);
  *overview.mutable_unknowns() = FindUnknowns(graph, {});
  return overview;
}

}  // namespace ripplemap::query
