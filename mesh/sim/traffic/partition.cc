#include "mesh/sim/traffic/partition.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "mesh/model/semantics.h"
#include "mesh/truth/snapshot.h"
#include "mesh/truth/traffic.h"
#include "plumbing/base/error.h"

namespace ripplemesh::sim {
namespace {

// A region earns its thread if it has this many requests in a window.
constexpr double kRequestsPerWindow = 12;

Nanos OneWay(const Mesh& mesh, uint32_t site_a, uint32_t site_b) {
  return FromMilliseconds(SiteRoundTripMs(mesh, site_a, site_b) / 2);
}

// Requests a second into each host. A client's run counts as several, since its first calls run ahead
// there.
std::vector<double> HostLoads(const Mesh& mesh) {
  constexpr double kPerRun = 2.5;
  const Mesh snapshot = Snapshot(mesh, 0);
  const Traffic traffic(snapshot, Timing(snapshot));
  std::vector<double> loads(mesh.hosts.size());
  for (uint32_t id = 0; id < mesh.services.size(); ++id) {
    for (const uint32_t host : mesh.services[id].hosts) loads[host] += traffic.InstanceRequests(id, host);
  }
  for (const Client& client : mesh.clients) {
    for (const uint32_t host : client.hosts)
      loads[host] += kPerRun * client.rate / static_cast<double>(client.hosts.size());
  }
  return loads;
}

// Numbers the different labels from 0, in the order in which they first appear.
std::vector<uint32_t> Renumber(std::vector<uint32_t> labels) {
  std::map<uint32_t, uint32_t> numbers;
  for (uint32_t& label : labels) label = numbers.emplace(label, numbers.size()).first->second;
  return labels;
}

// A number for each of `count` things, which is the same for those that are linked, also through others.
std::vector<uint32_t> Components(size_t count, const auto& linked) {
  std::vector<uint32_t> labels(count);
  std::iota(labels.begin(), labels.end(), 0);
  for (uint32_t a = 0; a < count; ++a) {
    for (uint32_t b = 0; b < a; ++b) {
      if (linked(a, b)) std::ranges::replace(labels, uint32_t{labels[a]}, uint32_t{labels[b]});
    }
  }
  return Renumber(std::move(labels));
}

// Sites that are no more than `nearest` apart share a region.
std::vector<uint32_t> BySite(const Mesh& mesh, Nanos nearest) {
  const std::vector<uint32_t> groups =
      Components(mesh.sites.size(), [&](uint32_t a, uint32_t b) { return OneWay(mesh, a, b) <= nearest; });
  std::vector<uint32_t> regions;
  for (const Host& host : mesh.hosts) regions.push_back(groups[host.site]);
  return regions;
}

// Cuts each site's hosts into runs of equal load, as near to `load_per_region` as can be.
std::vector<uint32_t> ByLoad(const Mesh& mesh, const std::vector<double>& loads, double load_per_region) {
  std::vector<double> totals(mesh.sites.size(), 1);
  for (uint32_t host = 0; host < loads.size(); ++host) totals[mesh.hosts[host].site] += loads[host];
  std::vector<double> before(mesh.sites.size());
  std::vector<uint32_t> regions;
  for (uint32_t host = 0; host < loads.size(); ++host) {
    const uint32_t site = mesh.hosts[host].site;
    const double middle = (before[site] + loads[host] / 2) / totals[site];
    const auto run = static_cast<uint32_t>(middle * std::round(totals[site] / load_per_region));
    regions.push_back(static_cast<uint32_t>(run * mesh.sites.size() + site));
    before[site] += loads[host];
  }
  return regions;
}

// The shortest way of a packet between each two regions.
std::vector<std::vector<Nanos>> Distances(const Mesh& mesh, const std::vector<uint32_t>& region_of_host) {
  std::set<std::pair<uint32_t, uint32_t>> places;  // region and site
  for (uint32_t host = 0; host < mesh.hosts.size(); ++host)
    places.emplace(region_of_host[host], mesh.hosts[host].site);
  const size_t regions = places.empty() ? 1 : places.rbegin()->first + 1;
  std::vector distances(regions, std::vector<Nanos>(regions, kNever));
  for (const auto& [a, site_a] : places) {
    for (const auto& [b, site_b] : places) {
      if (a != b) distances[a][b] = std::min(distances[a][b], OneWay(mesh, site_a, site_b));
    }
  }
  return distances;
}

}  // namespace

Partition::Partition(const Mesh& mesh, const std::vector<uint32_t>& region_of_host)
    : region_of_host_(Renumber(region_of_host)) {
  region_of_host_.resize(mesh.hosts.size());
  const auto distances = Distances(mesh, region_of_host_);
  const Nanos local = FromMilliseconds(mesh.local_round_trip_ms / 2);
  zone_of_region_ =
      Components(distances.size(), [&](uint32_t a, uint32_t b) { return distances[a][b] <= local; });
  zones_.resize(std::ranges::max(zone_of_region_) + 1);
  for (uint32_t a = 0; a < regions(); ++a) {
    zones_[ZoneOf(a)].regions.push_back(a);
    for (uint32_t b = 0; b < a; ++b) {
      if (distances[a][b] == 0) throw ripplemap::Error("regions {} and {} are no time apart", b, a);
      Nanos& lookahead = ZoneOf(a) == ZoneOf(b) ? zones_[ZoneOf(a)].lookahead : lookahead_;
      lookahead = std::min(lookahead, distances[a][b]);
    }
  }
}

std::vector<uint32_t> ChooseRegions(const Mesh& mesh, unsigned threads) {
  if (threads == 1) return {};
  const std::vector<double> loads = HostLoads(mesh);
  const double total = std::accumulate(loads.begin(), loads.end(), 1.0);
  const auto sites = static_cast<double>(mesh.sites.size());
  double shortest_s = mesh.local_round_trip_ms / 2000;
  for (const Link& link : mesh.links) shortest_s = std::min(shortest_s, link.round_trip_ms / 2000);
  const double regions = std::floor(std::min<double>(threads, total * shortest_s / kRequestsPerWindow));
  if (regions > sites) return ByLoad(mesh, loads, total / regions);
  return BySite(mesh, FromSeconds(sites * kRequestsPerWindow / total));
}

}  // namespace ripplemesh::sim
