#include "engine/mapper/review.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "engine/mapper/timestamps.h"
#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

constexpr uint64_t kSilentSpans = kSilenceToRemove / kSpanLength;
constexpr Micros kLongestUnseen = 15 * kMinute;

// What the records say of some traffic on all the hosts of one service.
struct Sighting {
  Micros last_seen = 0;  // 0 if no host has any in its last day of records
  bool stopped = true;
  bool complete = true;  // each host has a day of records
};

class Review {
 public:
  Review(const Catalog& catalog, const Inventory& inventory, Shard shard)
      : catalog_(catalog), inventory_(inventory), shard_(shard) {}

  // Calls that could be `from`'s own.
  Sighting CallsOf(ServiceId from, ServiceId to) const {
    return Look(from, false, to, [from](const FlowKey& key) { return key.CouldBeFrom(from); });
  }
  Sighting RequestsTo(ServiceId service) const {
    return Look(service, true, service, [](const FlowKey&) { return true; });
  }

  // Whether some chain of the last day's calls may lead from one service to the other.
  bool MayReach(ServiceId from, ServiceId to) {
    const auto [entry, added] = reachable_.try_emplace(from);
    if (added) entry->second = Search(from);
    return entry->second.contains(to) || entry->second.contains(kNoService);
  }

 private:
  template <typename Counts>
  Sighting Look(ServiceId on_hosts_of, bool inbound, ServiceId service, const Counts& counts) const {
    Sighting sighting;
    for (const HostId id : catalog_.HostsOf(on_hosts_of)) {
      const HostTraffic& host = inventory_.host(id);
      sighting.complete &= host.spans >= kSilentSpans;
      host.ForEachFlow(inbound, service, [&](const FlowKey& key, const HostTraffic::Flow& flow) {
        if (!counts(key) || host.Silence(flow) >= kSilenceToRemove) return;
        sighting.last_seen = std::max({sighting.last_seen, host.summarized - host.Silence(flow), Micros{1}});
        sighting.stopped &= host.HasStopped(flow);
      });
    }
    return sighting;
  }

  // The set has kNoService if the chain leads where this shard can't follow it.
  absl::flat_hash_set<ServiceId> Search(ServiceId from) const {
    absl::flat_hash_set<ServiceId> reached;
    for (std::vector<ServiceId> callers = {from}; !callers.empty();) {
      const ServiceId caller = callers.back();
      callers.pop_back();
      for (const HostId id : catalog_.HostsOf(caller)) {
        const HostTraffic& host = inventory_.host(id);
        if (!shard_.Has(caller) || host.spans < kSilentSpans) return {kNoService};
        for (const auto& [key, flow] : host.flows()) {
          const bool call = !key.inbound && key.service != kNoService && key.CouldBeFrom(caller) &&
                            host.Silence(flow) < kSilenceToRemove;
          if (call && reached.insert(key.service).second) callers.push_back(key.service);
        }
      }
    }
    return reached;
  }

  const Catalog& catalog_;
  const Inventory& inventory_;
  Shard shard_;
  absl::flat_hash_map<ServiceId, absl::flat_hash_set<ServiceId>> reachable_;
};

// A bet that each span would have such a call. Its margin is the lowest chance that a day of silence rules
// out.
pb::TestRecord SilenceRecord(ClaimKey key, const Catalog& catalog, double threshold, Micros now) {
  pb::TestRecord record;
  *record.mutable_opened() = StampOf(now - kSilenceToRemove);
  record.set_threshold(threshold);
  pb::TestRecord::Part& part = *record.add_parts();
  part.set_name(KindOf(key) == ClaimKind::kCalls
                    ? "a day of complete records has no call that could be its own"
                    : "a day of complete records has no calls that could make it true");
  part.set_bet(pb::TestRecord::SILENT);
  part.set_margin(-std::expm1(-(threshold + 1) / kSilentSpans));
  part.set_threshold(threshold);
  Tally tally;
  tally.Add(Coin{}, 0, kSilentSpans);
  tally.Store(*part.mutable_tally());
  part.set_statistic(StatisticOf(part));
  for (const HostId host : catalog.HostsOf(FromOf(key))) record.add_hosts(catalog.host(host).name());
  Conclude(record, key, "removed", catalog, now);
  return record;
}

}  // namespace

void ReviewClaims(const Catalog& catalog, const Inventory& inventory, Shard shard, double threshold,
                  Micros now, Claims& claims, std::vector<pb::TestRecord>& records) {
  Review review(catalog, inventory, shard);
  // The claims on one pair of services follow each other, the call first.
  ClaimKey call = ~ClaimKey{0};
  Sighting call_sighting;
  for (const auto& [key, claim] : claims.all()) {
    if (claim.has_removal()) continue;
    const ServiceId from = FromOf(key);
    const ServiceId to = ToOf(key);
    if (KindOf(key) == ClaimKind::kCalls) {
      call = key;
      call_sighting = review.CallsOf(from, to);
    }
    // A claim that rests on a call is as fresh as the call. Any other needs requests into its first service.
    const bool direct = KindOf(key) != ClaimKind::kPrecedes && WithKind(key, ClaimKind::kCalls) == call;
    const Sighting sighting = direct ? call_sighting : review.RequestsTo(from);
    const Micros last_seen = std::max(claim.last_seen(), sighting.last_seen);
    claims.Review(key, last_seen, sighting.stopped && now - last_seen > kLongestUnseen, now);

    const bool silent = sighting.complete && sighting.last_seen == 0 && now - last_seen >= kSilenceToRemove;
    const bool unconfirmed = now - InstantOf(claim.edge().last_confirmed()) >= kSilenceToRemove;
    const bool gone = KindOf(key) == ClaimKind::kReaches ? unconfirmed && !review.MayReach(from, to) : silent;
    if (gone) claims.Remove(key, records.emplace_back(SilenceRecord(key, catalog, threshold, now)));
  }
}

}  // namespace ripplemap
