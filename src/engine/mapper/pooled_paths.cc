#include "engine/mapper/pooled_paths.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace ripplemap {
namespace {

// A path's chance is that of each pool having the right owner, and of all signs against it misleading.
// Below this one it is ignored: on a crowded host, that takes a strong sign and a weak one, or four weak
// ones.
constexpr float kLeastChance = 1.0F / 1700;
constexpr size_t kCrowd = 6;  // services on a host; more add as many pools as owners
constexpr size_t kFewServices = 3;
constexpr size_t kMostWaysOut = 200;
constexpr float kCallsOnwards = 0.5F;  // the chance that the endpoint in question makes a service's call

// An instance that the mark may get to from its host, and the chance that it does.
struct WayOut {
  ServiceId service;
  HostId server;
  float chance;
};

float OwnersChance(const PooledCalls& calls, HostId host) {
  return 1.0F / static_cast<float>(std::clamp<size_t>(calls.catalog().ServicesOn(host).size(), 1, kCrowd));
}

// Looks backwards from each pool into the host for a path from one of the ways out.
class Search {
 public:
  Search(const PooledCalls& calls, const PooledSigns& signs, std::span<const WayOut> ways_out)
      : calls_(calls), signs_(signs), host_(signs.host()) {
    for (const WayOut& way : ways_out) Add(way);
    ExtendWaysOut();
  }

  // Whether the way out is itself the pool into the neighbour.
  bool EntersDirectly(ServiceId neighbour, HostId source) const {
    const auto calls_callee = [&](HostId instance) { return calls_.Connects(instance, signs_.callee()); };
    return source == host_ && IsWayOut(neighbour, host_, signs_.Chance(neighbour, source)) &&
           AllInstancesUsed(neighbour, calls_callee);
  }
  bool EntersByDetour(ServiceId neighbour, HostId source) const {
    Visited visited;
    return MarkMayUsePool(source, neighbour, signs_.Chance(neighbour, source), visited);
  }

 private:
  // By service and host, the best chance with which an instance has been looked for.
  using Visited = absl::flat_hash_map<PairKey, float>;

  float HopChance(HostId host) const { return kCallsOnwards * OwnersChance(calls_, host); }

  void Add(const WayOut& way) {
    ways_out_.push_back(way);
    float& chance = chances_[PairOf(way.service, way.server)];
    chance = std::max(chance, way.chance);
    best_chance_ = std::max(best_chance_, way.chance);
    best_onwards_ = std::max(best_onwards_, way.chance * HopChance(way.server));
  }

  // Whatever leaves a host with few services may well be the mark, however many such hosts it passes.
  void ExtendWaysOut() {
    for (size_t i = 0; i < ways_out_.size() && ways_out_.size() < kMostWaysOut; ++i) {
      const WayOut way = ways_out_[i];
      if (way.server == host_ || calls_.catalog().ServicesOn(way.server).size() > kFewServices) continue;
      const float chance = way.chance * HopChance(way.server);
      for (const auto& [flow, rate] : calls_.host(way.server).flows) {
        if (chance >= kLeastChance && SecondOf(flow) != host_ && SecondOf(flow) != kNoHost &&
            !IsWayOut(FirstOf(flow), SecondOf(flow), 1))
          Add({FirstOf(flow), SecondOf(flow), chance});
      }
    }
  }

  // Whether `holds` for every instance that the caller's pools to the service lead to.
  template <typename Predicate>
  bool AllInstancesUsed(ServiceId service, Predicate holds) const {
    return std::ranges::all_of(
        signs_.witnesses(), [&](HostId witness) { return calls_.AllInstancesUsed(witness, service, holds); });
  }

  // Whether the mark may get to some service on `from`, and on over that host's pool to `service`.
  bool MarkMayUsePool(HostId from, ServiceId service, float chance, Visited& visited) const {
    chance *= HopChance(from);
    if (chance * best_chance_ < kLeastChance) return false;
    // The far end has reported the pool, so this host's reports are late or missing, and rule nothing out.
    if (from != kNoHost && !calls_.host(from).PoolsTo(service)) return true;
    return std::ranges::any_of(calls_.PossibleOwners(from, service, signs_.in_flight()),
                               [&](ServiceId client) { return MarkMayReach(client, from, chance, visited); });
  }

  // Whether the mark may get to an instance with no connection to show it on this host.
  bool MarkMayReach(ServiceId service, HostId server, float chance, Visited& visited) const {
    float& best = visited[PairOf(service, server)];
    if (best >= chance) return false;
    best = chance;
    if (IsWayOut(service, server, chance) || FollowsWayOut(service, server, chance)) return true;
    const auto& pools = calls_.host(server).pooled_in;
    return std::any_of(
        pools.lower_bound(PairOf(service, 0)), pools.lower_bound(PairOf(service, kNoHost)),
        [&](PairKey pool) { return MarkMayUsePool(SecondOf(pool), service, chance, visited); });
  }

  bool IsWayOut(ServiceId service, HostId server, float chance) const {
    const auto way = chances_.find(PairOf(service, server));
    return way != chances_.end() && way->second * chance >= kLeastChance;
  }

  // Between other hosts the mark may as well take an ordinary connection.
  bool FollowsWayOut(ServiceId service, HostId server, float chance) const {
    if (server == host_ || best_onwards_ * chance < kLeastChance) return false;
    const auto connects = [&](HostId instance) { return calls_.Connects(instance, service); };
    return std::ranges::any_of(ways_out_, [&](const WayOut& way) {
      return way.service != service && way.chance * HopChance(way.server) * chance >= kLeastChance &&
             calls_.host(way.server).CallsTo(service, server).last_seen != 0 &&
             AllInstancesUsed(way.service, connects);
    });
  }

  const PooledCalls& calls_;
  const PooledSigns& signs_;
  HostId host_;
  std::vector<WayOut> ways_out_;
  absl::flat_hash_map<PairKey, float> chances_;  // the best of `ways_out_`, by service and host
  float best_chance_ = 0;
  float best_onwards_ = 0;  // one hop further
};

// Whether new connections show the path through a neighbour that runs wherever the caller does. Its pooled
// requests are then likely to take that path too, whatever else speaks against it.
bool PathShows(const PooledCalls& calls, HostId host, PairKey pair, ServiceId neighbour) {
  const ServiceId caller = FirstOf(pair);
  const auto clear = [&](ServiceId from, ServiceId to) {
    return std::ranges::any_of(calls.host(host).LinksOf(from, to),
                               [&](const LinkSummary& link) { return link.clear() && !calls.Refuted(link); });
  };
  const auto pools = [&](HostId id) {
    return calls.host(id).RequestsTo(caller).per_s == 0 ||
           calls.host(id).pooled_out.contains(PairOf(neighbour, id));
  };
  return neighbour != caller && neighbour != SecondOf(pair) && clear(caller, neighbour) &&
         clear(neighbour, SecondOf(pair)) && std::ranges::all_of(calls.catalog().HostsOf(caller), pools);
}

}  // namespace

std::vector<ServiceId> NeighboursBehindPools(const PooledCalls& calls, HostId host, PairKey pair) {
  const PooledSigns signs(calls, host, pair);
  std::vector<WayOut> ways_out;
  for (const PairKey pool : calls.host(host).pooled_out) {
    const ServiceId service = FirstOf(pool);
    if (SecondOf(pool) != kNoHost && signs.MayOwn(service, SecondOf(pool)))
      ways_out.push_back(
          {service, SecondOf(pool), OwnersChance(calls, host) * signs.ChanceOfOwning(service)});
  }
  std::vector<ServiceId> suspects;
  const Search search(calls, signs, ways_out);
  for (const PairKey entry : calls.host(host).pooled_in) {
    const ServiceId neighbour = FirstOf(entry);
    const HostId source = SecondOf(entry);
    if ((suspects.empty() || suspects.back() != neighbour) &&
        ((source == host && PathShows(calls, host, pair, neighbour)) ||
         (!ways_out.empty() && signs.Possible(neighbour, source) &&
          (search.EntersDirectly(neighbour, source) || search.EntersByDetour(neighbour, source)))))
      suspects.push_back(neighbour);
  }
  return suspects;
}

bool LeadBackOverPool(const PooledCalls& calls, const PooledSigns& signs,
                      std::span<const PairKey> instances) {
  std::vector<WayOut> ways_out;
  for (const PairKey instance : instances) ways_out.push_back({FirstOf(instance), SecondOf(instance), 1});
  const Search search(calls, signs, ways_out);
  return std::ranges::any_of(calls.host(signs.host()).pooled_in, [&](PairKey entry) {
    // A client outside the catalog may be anyone's proxy.
    return SecondOf(entry) == kNoHost || (signs.Possible(FirstOf(entry), SecondOf(entry)) &&
                                          search.EntersByDetour(FirstOf(entry), SecondOf(entry)));
  });
}

}  // namespace ripplemap
