#include "engine/mapper/pooled_doors.h"

#include <algorithm>

#include "engine/mapper/pooled_signs.h"

namespace ripplemap {
namespace {

// A path's chance is that of each pool having the right owner, and of all signs against it misleading.
// Below this one it is ignored: on a crowded host, that takes a strong sign and a weak one, or four weak
// ones.
constexpr float kLeastChance = 1.0F / 1700;
constexpr size_t kCrowd = 6;           // services on a host; more add as many pools as owners
constexpr float kCallsOnwards = 0.5F;  // the chance that the endpoint in question makes a service's call

constexpr Micros kShortestMemory = 15 * kSecond;
constexpr Micros kLongestMemory = 3 * kMinute;
constexpr Micros kLongestDoubt = kHour;

// Looks for paths that leave the caller over one pool and enter a neighbour over the same or another.
class Search {
 public:
  Search(const PooledCalls& calls, HostId host, PairKey pair)
      : calls_(calls),
        signs_(calls, host, pair),
        host_(host),
        caller_(FirstOf(pair)),
        callee_(SecondOf(pair)) {
    for (const PairKey pool : calls.host(host).pooled_out) {
      const ServiceId service = FirstOf(pool);
      if (SecondOf(pool) != kNoHost && signs_.MayOwn(service, SecondOf(pool)))
        ways_out_.push_back({service, SecondOf(pool), OwnersChance(host) * signs_.ChanceOfOwning(service)});
    }
  }

  std::vector<ServiceId> Suspects() const {
    std::vector<ServiceId> suspects;
    if (ways_out_.empty()) return suspects;
    for (const PairKey entry : calls_.host(host_).pooled_in) {
      const ServiceId neighbour = FirstOf(entry);
      const HostId source = SecondOf(entry);
      if (neighbour == caller_ || neighbour == callee_ || source == kNoHost) continue;
      if (!suspects.empty() && suspects.back() == neighbour) continue;
      if (signs_.Possible(neighbour, source) && MarkMayEnter(neighbour, source))
        suspects.push_back(neighbour);
    }
    return suspects;
  }

 private:
  // One of this host's pools that the caller may own.
  struct WayOut {
    ServiceId service;
    HostId server;
    float chance;
  };
  // By service and host, the best chance with which an instance has been looked for.
  using Visited = absl::flat_hash_map<PairKey, float>;

  float OwnersChance(HostId host) const {
    return 1.0F / static_cast<float>(std::clamp<size_t>(calls_.catalog().ServicesOn(host).size(), 1, kCrowd));
  }
  float HopChance(HostId host) const { return kCallsOnwards * OwnersChance(host); }

  // Whether `holds` for every instance that the caller's pools to the service lead to.
  template <typename Predicate>
  bool AllInstancesUsed(ServiceId service, Predicate holds) const {
    return std::ranges::all_of(
        signs_.witnesses(), [&](HostId witness) { return calls_.AllInstancesUsed(witness, service, holds); });
  }

  bool MarkMayEnter(ServiceId neighbour, HostId source) const {
    const float chance = signs_.Chance(neighbour, source);
    const auto calls_callee = [&](HostId instance) { return calls_.Connects(instance, callee_); };
    if (source == host_ && IsWayOut(neighbour, host_, chance) && AllInstancesUsed(neighbour, calls_callee))
      return true;
    Visited visited;
    return MarkMayUsePool(source, neighbour, chance, visited);
  }

  // Whether the mark may get to some service on `from`, and on over that host's pool to `service`.
  bool MarkMayUsePool(HostId from, ServiceId service, float chance, Visited& visited) const {
    chance *= HopChance(from);
    if (chance * OwnersChance(host_) < kLeastChance) return false;
    return std::ranges::any_of(calls_.catalog().ServicesOn(from), [&](ServiceId client) {
      const auto may_pool = [&](HostId id) {
        return calls_.MayPool(client, id, service, signs_.in_flight());
      };
      return may_pool(from) && std::ranges::all_of(calls_.Twins(client, from), may_pool) &&
             MarkMayReach(client, from, chance, visited);
    });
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
    return std::ranges::any_of(ways_out_, [&](const WayOut& way) {
      return way.service == service && way.server == server && way.chance * chance >= kLeastChance;
    });
  }

  // Between other hosts the mark may as well take an ordinary connection.
  bool FollowsWayOut(ServiceId service, HostId server, float chance) const {
    const auto connects = [&](HostId instance) { return calls_.Connects(instance, service); };
    return server != host_ && std::ranges::any_of(ways_out_, [&](const WayOut& way) {
             return way.service != service && way.chance * HopChance(way.server) * chance >= kLeastChance &&
                    calls_.host(way.server).CallsTo(service, server).last_seen != 0 &&
                    AllInstancesUsed(way.service, connects);
           });
  }

  const PooledCalls& calls_;
  PooledSigns signs_;
  HostId host_;
  ServiceId caller_;
  ServiceId callee_;
  std::vector<WayOut> ways_out_;
};

}  // namespace

const std::vector<ServiceId>& PooledDoors::Suspects(const Survey& survey, const Catalog& catalog, HostId host,
                                                    PairKey pair) {
  const HostView& view = survey.host(host);
  if (FirstOf(pair) == kNoService || view.pooled_in.empty()) return none_;
  Answers& answers = hosts_[host];
  const Micros now = view.summarized;
  const size_t pools = view.pooled_in.size() + view.pooled_out.size();
  if (now >= answers.expires || pools != answers.pools) {
    absl::erase_if(answers.by_pair, [&](const auto& entry) {
      return entry.second.suspects.empty() || entry.second.last_found < now - 2 * kLongestDoubt;
    });
    for (auto& [key, answer] : answers.by_pair) answer.current = false;
    answers.pools = pools;
    answers.expires = now + std::clamp(view.spans_learned * kSpanLength / 3, kShortestMemory, kLongestMemory);
  }
  Answer& answer = answers.by_pair[pair];
  if (std::exchange(answer.current, true)) return answer.suspects;
  if (auto found = Search(PooledCalls(survey, catalog, now), host, pair).Suspects(); !found.empty()) {
    if (answer.suspects.empty()) answer.first_found = now;
    answer.last_found = now;
    answer.suspects = std::move(found);
  } else if (now - answer.last_found >=
             std::min((answer.last_found - answer.first_found) / 2, kLongestDoubt)) {
    answer.suspects.clear();
  }
  return answer.suspects;
}

}  // namespace ripplemap
