#include <fmt/format.h>

#include <numeric>

#include "mesh/generate/draft.h"

namespace ripplemesh {
namespace {

constexpr double kInstancesPerService = 2.63;    // 2.75 once sidecars have their callers' hosts
constexpr double kInstancesGrowWithRate = 0.35;  // as this power of it
constexpr LogNormal kInstanceScatter{1, 0.4};
constexpr double kEdgeHostShare = 0.02;
constexpr double kAwayFromHomeSite = 0.3;  // share of a team's hosts
constexpr double kAwayFromTeam = 0.1;      // share of instances

std::vector<size_t> CountInstances(const Draft& draft, size_t most, Dice& dice) {
  std::vector<double> weights;
  for (const Role& role : draft.roles) {
    weights.push_back(std::pow(role.rate, kInstancesGrowWithRate) * dice.Draw(kInstanceScatter));
  }
  const double extras_per_weight = (kInstancesPerService - 1) * static_cast<double>(weights.size()) /
                                   std::accumulate(weights.begin(), weights.end(), 0.0);
  std::vector<size_t> counts;
  for (const double weight : weights)
    counts.push_back(std::min(most, 1 + dice.Round(weight * extras_per_weight)));
  return counts;
}

// Gives each team a run of hosts in proportion to its instances, mostly in one site.
std::vector<std::vector<uint32_t>> DivideHosts(const std::vector<size_t>& instances, size_t hosts,
                                               Draft& draft, Dice& dice) {
  const size_t total = std::accumulate(instances.begin(), instances.end(), size_t{0});
  const size_t sites = draft.mesh.sites.size();
  std::vector<std::vector<uint32_t>> pools;
  size_t placed = 0;
  for (const std::vector<uint32_t>& team : draft.teams) {
    const size_t home = pools.size() % sites;
    const size_t first = placed * hosts / total;
    for (const uint32_t service : team) placed += instances[service];
    std::vector<uint32_t>& pool = pools.emplace_back(std::max(placed * hosts / total - first, size_t{1}));
    std::iota(pool.begin(), pool.end(), first);
    for (const uint32_t host : pool) {
      draft.mesh.hosts[host].site =
          dice.Chance(kAwayFromHomeSite) ? (home + 1 + dice.Below(sites - 1)) % sites : home;
    }
  }
  return pools;
}

void PlaceInstances(size_t count, std::vector<uint32_t> pool, size_t hosts, Service& service, Dice& dice) {
  dice.Shuffle(pool);
  while (service.hosts.size() < count) {
    uint32_t host = dice.Below(hosts);
    if (!pool.empty() && !dice.Chance(kAwayFromTeam)) {
      host = pool.back();
      pool.pop_back();
    }
    if (std::ranges::count(service.hosts, host) == 0) service.hosts.push_back(host);
  }
  std::ranges::sort(service.hosts);
}

}  // namespace

void PlaceServices(uint32_t hosts, Draft& draft, Dice& dice) {
  Mesh& mesh = draft.mesh;
  mesh.sites = {"east", "central", "west"};
  mesh.links = {{.site_a = 0, .site_b = 1, .round_trip_ms = 4},
                {.site_a = 1, .site_b = 2, .round_trip_ms = 9},
                {.site_a = 0, .site_b = 2, .round_trip_ms = 12}};
  const uint32_t shared = hosts - static_cast<uint32_t>(std::ceil(kEdgeHostShare * hosts));
  for (uint32_t host = 0; host < shared; ++host) mesh.hosts.push_back({.name = fmt::format("h{}", host)});
  for (uint32_t edge = 0; edge < hosts - shared; ++edge) {
    draft.edge_hosts.push_back(mesh.hosts.size());
    mesh.hosts.push_back(
        {.name = fmt::format("edge{}", edge), .site = static_cast<uint32_t>(edge % mesh.sites.size())});
  }
  const std::vector<size_t> instances = CountInstances(draft, shared, dice);
  const auto pools = DivideHosts(instances, shared, draft, dice);
  for (uint32_t service = 0; service < mesh.services.size(); ++service) {
    PlaceInstances(instances[service], pools[draft.roles[service].team], shared, mesh.services[service],
                   dice);
  }
}

}  // namespace ripplemesh
