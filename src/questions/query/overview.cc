#include "questions/query/overview.h"

#include <algorithm>
#include <map>

#include "questions/query/grouping.h"
#include "questions/query/losses.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {
namespace {

using Link = pb::Overview::Link;
using Links = google::protobuf::RepeatedPtrField<Link>;
using Members = std::map<std::string_view, std::vector<ServiceId>>;

constexpr size_t kHubsListed = 12;
constexpr size_t kLinksListed = 2000;
constexpr size_t kNeighboursOnASide = 4;
constexpr uint32_t kNowhere = UINT32_MAX;

struct CallCounts {
  // A `drives` counts as seen, since it proves no call.
  void Add(const Call& step) {
    ++all;
    proved += !step.leap && step.standing <= Standing::kProved;
    declared += step.leap && step.standing != Standing::kDriven;
    waits += step.measured();
    optional += step.optional;
    calls_per_s += step.calls_per_s.point().value_or(0);
  }

  uint32_t all = 0;
  uint32_t proved = 0;
  uint32_t declared = 0;
  uint32_t waits = 0;
  uint32_t optional = 0;
  double calls_per_s = 0;
};

using Ends = std::pair<uint32_t, uint32_t>;
using Counted = std::vector<std::pair<Ends, CallCounts>>;

// `position` gives each service's node. Those with the most calls come first.
Counted CountCalls(const Graph& graph, std::span<const uint32_t> position, const auto& wanted) {
  absl::flat_hash_map<Ends, CallCounts> counted;
  for (const ServiceId id : graph.services()) {
    for (const Call& step : graph.StepsFrom(id)) {
      const Ends ends = {position[id], position[step.other]};
      if (!step.passes_over() && wanted(ends)) counted[ends].Add(step);
    }
  }
  Counted sorted(counted.begin(), counted.end());
  std::ranges::sort(sorted, {}, [](const auto& entry) {
    return std::tuple(-int64_t{entry.second.all}, -entry.second.calls_per_s, entry.first);
  });
  return sorted;
}

void AddLink(Ends ends, const CallCounts& counts, Links& links) {
  if (std::cmp_equal(links.size(), kLinksListed)) return;
  Link& link = *links.Add();
  link.set_from(ends.first);
  link.set_to(ends.second);
  link.set_edges(counts.proved);
  link.set_waits(counts.waits);
  link.set_seen(counts.all - counts.proved - counts.declared);
  link.set_declared(counts.declared);
  link.set_optional(counts.optional);
  link.set_calls_per_s(counts.calls_per_s);
}

void Describe(const Graph& graph, std::string_view name, std::span<const ServiceId> services,
              pb::Overview::Group& group) {
  group.set_name(std::string(name));
  for (const ServiceId id : services) {
    group.add_services(graph.name(id));
    group.set_entry_point_count(group.entry_point_count() + graph.IsEntryPoint(id));
  }
}

// Returns each service's group.
std::vector<uint32_t> AddGroups(const Graph& graph, const Members& members, pb::Overview& overview) {
  std::vector<uint32_t> position(graph.size());
  for (const auto& [name, services] : members) {
    for (const ServiceId id : services) position[id] = overview.groups_size();
    Describe(graph, name, services, *overview.add_groups());
  }
  for (const auto& [ends, counts] : CountCalls(graph, position, [](Ends) { return true; })) {
    if (ends.first == ends.second) overview.mutable_groups(ends.first)->set_internal_edges(counts.proved);
    if (ends.first != ends.second) AddLink(ends, counts, *overview.mutable_links());
  }
  return position;
}

// If they don't all fit, those that the most users' requests pass, since these lie along the same paths.
std::vector<ServiceId> ChooseDrawn(const Graph& graph, std::vector<ServiceId> services) {
  if (services.size() <= kMostServicesDrawn) return services;
  const std::vector<Loss>& losses = graph.Derived<Losses>().services;
  std::ranges::stable_sort(services, std::greater<>(), [&](ServiceId id) {
    return std::pair(losses[id].users_per_s.low, graph.Callers(id).size() + graph.Callees(id).size());
  });
  services.resize(kMostServicesDrawn);
  return services;
}

void Open(const Graph& graph, std::span<const ServiceId> inside, std::vector<uint32_t> position,
          pb::Overview& overview) {
  pb::Overview::Opened& opened = *overview.mutable_opened();
  const std::vector<ServiceId> drawn = ChooseDrawn(graph, {inside.begin(), inside.end()});
  for (uint32_t& group : position) group += drawn.size();
  for (const ServiceId id : inside) position[id] = kNowhere;
  for (const ServiceId& id : drawn) {
    position[id] = opened.nodes_size();
    Describe(graph, graph.name(id), {&id, 1}, *opened.add_nodes());
  }
  const auto touches = [&](Ends ends) {
    return std::min(ends.first, ends.second) < drawn.size() && std::max(ends.first, ends.second) != kNowhere;
  };
  // A group that both calls and is called has a node on each side, so that no path seems to lead through it.
  std::array<absl::flat_hash_map<uint32_t, uint32_t>, 2> sides;
  for (auto [ends, counts] : CountCalls(graph, position, touches)) {
    uint32_t& far = ends.first > ends.second ? ends.first : ends.second;
    if (far >= drawn.size()) {
      auto& neighbours = sides[ends.first > ends.second];
      if (!neighbours.contains(far) && neighbours.size() == kNeighboursOnASide) continue;
      const auto [node, added] = neighbours.try_emplace(far, opened.nodes_size());
      if (added) opened.add_nodes()->set_name(overview.groups(far - drawn.size()).name());
      far = node->second;
    }
    AddLink(ends, counts, *opened.mutable_links());
  }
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

}  // namespace

pb::Overview ViewOverview(const Graph& graph, const std::string& by,
                          const std::optional<std::string>& opened) {
  pb::Overview overview;
  overview.set_version(graph.map().version());
  overview.set_by(by.empty() ? DefaultGrouping(graph) : by);
  for (std::string& name : Groupings(graph)) overview.add_groupings(std::move(name));
  const std::vector<std::string> groups = GroupsOf(graph, overview.by());
  Members members;
  for (const ServiceId id : graph.services()) members[groups[id]].push_back(id);
  std::vector<uint32_t> position = AddGroups(graph, members, overview);
  // A link may name a group that a later version lacks.
  if (opened && members.contains(*opened)) {
    overview.mutable_opened()->set_name(*opened);
    Open(graph, members.at(*opened), std::move(position), overview);
  }
  AddHubs(graph, overview);
  *overview.mutable_unknowns() = FindUnknowns(graph, {});
  return overview;
}

}  // namespace ripplemap::query
