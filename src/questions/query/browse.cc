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

// The calls, and those of the steps that are `drives` edges.
std::vector<Call> WithDrives(std::span<const Call> calls, std::span<const Call> steps) {
  std::vector<Call> all(calls.begin(), calls.end());
  std::ranges::copy_if(steps, std::back_inserter(all),
                       [](const Call& step) { return step.standing == Standing::kDriven; });
  return all;
}

// `position` gives each service's group. A `drives` counts as seen, since it proves no call.
void AddLinks(const Graph& graph, const std::vector<uint32_t>& position, pb::Overview& overview) {
  struct Counts {
    uint32_t all = 0;
    uint32_t proved = 0;
    uint32_t waits = 0;
  };
  using Ends = std::pair<uint32_t, uint32_t>;
  absl::flat_hash_map<Ends, Counts> counted;
  for (const ServiceId id : graph.services()) {
    for (const Call& call : WithDrives(graph.Callees(id), graph.StepsFrom(id))) {
      Counts& counts = counted[{position[id], position[call.other]}];
      ++counts.all;
      counts.proved += call.standing <= Standing::kProved;
      counts.waits += call.measured();
    }
  }
  std::vector<std::pair<Ends, Counts>> links(counted.begin(), counted.end());
  std::ranges::sort(links, [](const auto& a, const auto& b) {
    return std::tie(b.second.all, a.first) < std::tie(a.second.all, b.first);
  });
  for (const auto& [ends, counts] : links) {
    if (ends.first == ends.second) {
      overview.mutable_groups(ends.first)->set_internal_edges(counts.proved);
    } else if (overview.links_size() < kLinksListed) {
      pb::Overview::Link* link = overview.add_links();
      link->set_from(ends.first);
      link->set_to(ends.second);
      link->set_edges(counts.proved);
      link->set_waits(counts.waits);
      link->set_seen(counts.all - counts.proved);
    }
  }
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
  AddLinks(graph, position, overview);
}

void AddHubs(const Graph& graph, pb::Overview& overview) {
  std::vector<std::pair<int64_t, ServiceId>> ranked;
  for (const ServiceId id : graph.services()) {
    if (!graph.Callers(id).empty()) ranked.emplace_back(-std::ssize(graph.Callers(id)), id);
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

// The `limit` busiest of the proved calls, or of those that are only seen. Sets `count` to how many there
// are.
std::vector<Call> Busiest(std::span<const Call> all, bool proved, size_t limit, uint32_t& count) {
  std::vector<Call> calls;
  std::ranges::copy_if(all, std::back_inserter(calls),
                       [&](const Call& call) { return (call.edge != nullptr) == proved; });
  std::ranges::stable_sort(calls, std::greater(), [](const Call& call) { return call.calls_per_s.low; });
  count = calls.size();
  calls.resize(std::min(limit, calls.size()));
  return calls;
}

// Each of these two lists at most `limit`, and returns how many there are.
uint32_t ListProved(std::span<const Call> calls, size_t limit,
                    google::protobuf::RepeatedPtrField<pb::Edge>& out) {
  uint32_t count = 0;
  for (const Call& call : Busiest(calls, /*proved=*/true, limit, count))
    (*out.Add() = *call.edge).set_calls_per_s(call.calls_per_s.point().value_or(0));
  return count;
}

uint32_t ListSeen(const Graph& graph, ServiceId id, bool incoming, size_t limit,
                  google::protobuf::RepeatedPtrField<pb::ServiceView::SeenCall>& out) {
  uint32_t count = 0;
  for (const Call& call :
       Busiest(incoming ? graph.Callers(id) : graph.Callees(id), /*proved=*/false, limit, count)) {
    pb::ServiceView::SeenCall& seen = *out.Add();
    seen.set_from(graph.name(incoming ? call.other : id));
    seen.set_to(graph.name(incoming ? id : call.other));
    seen.set_calls_per_s(call.calls_per_s.point().value_or(0));
  }
  return count;
}

uint32_t ListDepends(std::span<const Arc> arcs, size_t limit,
                     google::protobuf::RepeatedPtrField<pb::Edge>& out) {
  std::vector<const pb::Edge*> edges;
  for (const Arc& arc : arcs) {
    if (arc.kind == Kind::kDepends) edges.push_back(arc.edge);
  }
  std::ranges::stable_sort(edges, std::greater(), &pb::Edge::gain);
  for (size_t i = 0; i < std::min(limit, edges.size()); ++i) *out.Add() = *edges[i];
  return edges.size();
}

void AddOrder(std::span<const Arc> arcs, size_t limit, pb::ServiceView& view) {
  for (const Arc& arc : arcs) {
    if (arc.kind != Kind::kPrecedes) continue;
    if (view.order_count() < limit) *view.add_order() = *arc.edge;
    view.set_order_count(view.order_count() + 1);
  }
}

}  // namespace

pb::ServiceView ViewService(const Graph& graph, const std::string& name, size_t limit) {
  const ServiceId id = graph.Require(name);
  pb::ServiceView view;
  view.set_version(graph.map().version());
  *view.mutable_service() = graph.entry(id);
  view.set_requests_per_s(graph.requests_per_s(id));
  if (id < graph.catalog().service_count()) {
    for (const uint16_t port : graph.catalog().PortsOf(id)) view.add_ports(port);
  }
  view.set_caller_count(
      ListProved(WithDrives(graph.Callers(id), graph.StepsInto(id)), limit, *view.mutable_callers()));
  view.set_callee_count(
      ListProved(WithDrives(graph.Callees(id), graph.StepsFrom(id)), limit, *view.mutable_callees()));
  view.set_seen_caller_count(ListSeen(graph, id, /*incoming=*/true, limit, *view.mutable_seen_callers()));
  view.set_seen_callee_count(ListSeen(graph, id, /*incoming=*/false, limit, *view.mutable_seen_callees()));
  view.set_dependent_count(ListDepends(graph.Incoming(id), limit, *view.mutable_dependents()));
  view.set_dependency_count(ListDepends(graph.Outgoing(id), limit, *view.mutable_dependencies()));
  AddOrder(graph.Incoming(id), limit, view);
  AddOrder(graph.Outgoing(id), limit, view);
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
