#include "clients/collector/collector_set.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>

#include "clients/collector/places.h"
#include "plumbing/rpc/rpc.h"

namespace ripplemap {
namespace {

// When a site's collectors restart, all its agents queue for handshakes. If they gave up and began again
// sooner than the queue drains, none would ever finish. Uplinks notice silence sooner by themselves.
constexpr Micros kAgentPatience = 14 * kSecond;

}  // namespace

std::map<std::string, CollectorSet> DialCollectors(const pb::Config& config, const Credentials& credentials) {
  const Micros patience = config.has_agent() ? kAgentPatience : kDialPatience;
  std::map<std::string, CollectorSet> sites;
  for (const pb::Peer& peer : config.collectors()) {
    const auto dial = [peer, credentials, patience] {
      return Dial(peer.address(), {Role::kCollector, peer.name()}, credentials, patience);
    };
    sites[peer.site()].push_back(
        {.name = peer.name(), .channel = dial(), .machine = MachineOf(peer), .dial = dial});
  }
  for (auto& [site, links] : sites) {
    std::vector<std::string> names;
    for (const CollectorLink& link : links) names.push_back(link.name);
    const SiteBadge badge(site, names);
    for (CollectorLink& link : links) link.badge = badge;
  }
  return sites;
}

std::vector<size_t> RankCollectors(const CollectorSet& collectors, const std::string& host) {
  const uint64_t seed = XXH3_64bits(host.data(), host.size());
  std::vector<size_t> order(collectors.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t position) {
    const std::string& name = collectors[position].name;
    return XXH64(name.data(), name.size(), seed);
  });
  std::map<std::string_view, size_t> seen;
  std::vector<size_t> turn(collectors.size());
  for (const size_t position : order) turn[position] = seen[collectors[position].machine]++;
  std::ranges::stable_sort(order, {}, [&](size_t position) { return turn[position]; });
  return order;
}

}  // namespace ripplemap
