#include "engine/mapper/removal_orphans.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

namespace ripplemap {
namespace {

// A path that carries no connection for this long is taken to be gone.
constexpr Micros kUnusedFor = 12 * kHour;
// Chains that spread to more instances than this are taken to lead everywhere.
constexpr size_t kMostInstances = 300;

bool IsProvedAbsent(const Claim& call) { return call.has_removal() && !call.absence().empty(); }

// For each service that `from` got to only through removed calls, one of those calls.
absl::flat_hash_map<ServiceId, const Claim*> CutOffFrom(ServiceId from, const Claims::OfKind& calls) {
  absl::flat_hash_map<ServiceId, const Claim*> cut_by;
  std::deque<std::pair<ServiceId, const Claim*>> ahead = {{from, nullptr}};  // uncut ones first
  while (!ahead.empty()) {
    const auto [service, cut] = ahead.front();
    ahead.pop_front();
    if (!cut_by.try_emplace(service, cut).second) continue;
    for (auto call = calls.lower_bound(PairOf(service, 0));
         call != calls.end() && FirstOf(call->first) == service; ++call) {
      if (cut == nullptr && !call->second.has_removal()) {
        ahead.emplace_front(SecondOf(call->first), nullptr);
      } else if (cut != nullptr || IsProvedAbsent(call->second)) {
        ahead.emplace_back(SecondOf(call->first), cut != nullptr ? cut : &call->second);
      }
    }
  }
  absl::erase_if(cut_by, [](const auto& entry) { return entry.second == nullptr; });
  return cut_by;
}

// Any service on a host may have made any of its connections, unless a test has removed that call.
bool MayStillReach(PairKey pair, const Claims::OfKind& calls, const Survey& survey, const Catalog& catalog,
                   Micros now) {
  std::vector<PairKey> instances;  // by service and host
  for (const HostId host : catalog.HostsOf(FirstOf(pair))) instances.push_back(PairOf(FirstOf(pair), host));
  absl::flat_hash_set<PairKey> seen(instances.begin(), instances.end());
  for (size_t i = 0; i < instances.size(); ++i) {
    const HostView& host = survey.host(SecondOf(instances[i]));
    if (!host.Fresh(now) || instances.size() > kMostInstances) return true;
    std::vector<PairKey> onward(host.pooled_out.begin(), host.pooled_out.end());
    for (const auto& [flow, rate] : host.flows) {
      const auto call = calls.find(PairOf(FirstOf(instances[i]), FirstOf(flow)));
      if (rate.last_seen > now - kUnusedFor && (call == calls.end() || !call->second.has_removal()))
        onward.push_back(flow);
    }
    for (const PairKey flow : onward) {
      if (FirstOf(flow) == SecondOf(pair) || SecondOf(flow) == kNoHost) return true;
      if (seen.insert(flow).second) instances.push_back(flow);
    }
  }
  return instances.empty();
}

bool IsUnused(ServiceId service, const Survey& survey, const Catalog& catalog, Micros now) {
  const auto hosts = catalog.HostsOf(service);
  return !hosts.empty() && std::ranges::all_of(hosts, [&](HostId id) {
    const HostView& host = survey.host(id);
    const auto pool = host.pooled_in.lower_bound(PairOf(service, 0));
    return host.Fresh(now) && host.RequestsTo(service).last_seen <= now - kUnusedFor &&
           (pool == host.pooled_in.end() || FirstOf(*pool) != service);
  });
}

}  // namespace

std::vector<Orphan> FindOrphans(const Claims& claims, const Survey& survey, const Catalog& catalog,
                                Micros now) {
  const Claims::OfKind& calls = claims.of(Kind::kCalls);
  if (claims.published(Kind::kCalls) == calls.size()) return {};
  std::vector<Orphan> orphans;
  ServiceId from = kNoService;
  absl::flat_hash_map<ServiceId, const Claim*> cut_off;
  for (const auto& [pair, claim] : claims.of(Kind::kReaches)) {
    if (claim.has_removal()) continue;
    if (std::exchange(from, FirstOf(pair)) != FirstOf(pair)) cut_off = CutOffFrom(from, calls);
    const auto cut = cut_off.find(SecondOf(pair));
    if (cut != cut_off.end() && !MayStillReach(pair, calls, survey, catalog, now))
      orphans.push_back({Kind::kReaches, pair, cut->second});
  }

  absl::flat_hash_map<ServiceId, const Claim*> unused;
  for (const auto& [pair, call] : calls) {
    if (IsProvedAbsent(call) && IsUnused(SecondOf(pair), survey, catalog, now))
      unused[SecondOf(pair)] = &call;
  }
  for (const auto& [pair, claim] : claims.of(Kind::kPrecedes)) {
    const auto found =
        unused.contains(SecondOf(pair)) ? unused.find(SecondOf(pair)) : unused.find(FirstOf(pair));
    if (!claim.has_removal() && found != unused.end())
      orphans.push_back({Kind::kPrecedes, pair, found->second});
  }
  return orphans;
}

}  // namespace ripplemap
