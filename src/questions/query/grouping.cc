#include "questions/query/grouping.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "questions/query/communities.h"
#include "questions/query/names.h"

namespace ripplemap::query {
namespace {

constexpr char kBySite[] = "site";
constexpr char kByCommunity[] = "community";
constexpr char kByService[] = "service";
constexpr size_t kFewestGroupsByDefault = 3;
constexpr size_t kMostGroupsByDefault = 100;

// Services with no calls are in none.
struct CommunityNames {
  explicit CommunityNames(const Graph& graph) : names(graph.size()) {
    const std::vector<ServiceId> leaders = FindCommunities(graph);
    for (const ServiceId id : graph.services()) {
      if (leaders[id] != id) names[id] = names[leaders[id]] = graph.name(leaders[id]) + " & co";
    }
  }

  std::vector<std::string> names;
};

std::string SitesOf(const Graph& graph, ServiceId id) {
  std::set<std::string_view> sites;
  for (const HostId host : graph.HostsOf(id)) sites.insert(graph.catalog().host(host).site());
  return fmt::format("{}", fmt::join(sites, " + "));
}

}  // namespace

std::vector<std::string> Groupings(const Graph& graph) {
  std::vector<std::string> names = {kByCommunity, kBySite};
  if (graph.services().size() <= kMostServicesDrawn) names.insert(names.begin(), kByService);
  for (const std::string& key : graph.label_keys()) names.push_back(kLabelPrefix + key);
  return names;
}

// Every service if they fit in one picture, or else the most detailed label with few values.
std::string DefaultGrouping(const Graph& graph) {
  if (graph.services().size() <= kMostServicesDrawn) return kByService;
  absl::flat_hash_map<std::string_view, absl::flat_hash_set<std::string_view>> values;
  for (const ServiceId id : graph.services()) {
    for (const auto& [key, value] : graph.entry(id).labels()) values[key].insert(value);
  }
  std::pair<size_t, std::string> best = {kFewestGroupsByDefault - 1, kByCommunity};
  for (const std::string& key : graph.label_keys()) {
    const size_t groups = values[key].size();
    if (groups > best.first && groups <= kMostGroupsByDefault) best = {groups, kLabelPrefix + key};
  }
  return best.second;
}

std::string UsualLabel(const Graph& graph) {
  for (const std::string key : {"team", "owner", "namespace"}) {
    if (std::ranges::binary_search(graph.label_keys(), key)) return key;
  }
  return "";
}

std::vector<std::string> GroupsOf(const Graph& graph, const std::string& by) {
  const std::vector<std::string> known = Groupings(graph);
  if (std::ranges::count(known, by) == 0) throw UnknownName("grouping", by, known);
  if (by == kByCommunity) return graph.Derived<CommunityNames>().names;
  const std::string key = by.starts_with(kLabelPrefix) ? by.substr(std::strlen(kLabelPrefix)) : "";
  std::vector<std::string> groups(graph.size());
  for (const ServiceId id : graph.services()) {
    const auto& labels = graph.entry(id).labels();
    if (by == kByService || by == kBySite) {
      groups[id] = by == kBySite ? SitesOf(graph, id) : graph.name(id);
    } else if (const auto label = labels.find(key); label != labels.end()) {
      groups[id] = label->second;
    }
  }
  return groups;
}

}  // namespace ripplemap::query
