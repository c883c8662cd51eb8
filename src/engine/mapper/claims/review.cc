#include "engine/mapper/claims/review.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "engine/catalog/budgets.h"
#include "engine/catalog/pods.h"
#include "engine/mapper/common/timestamps.h"
#include "engine/mapper/draw_map.h"
#include "engine/stats/bets.h"
#include "engine/stats/recompute.h"

namespace ripplemap {
namespace {

constexpr uint64_t kSilentSpans = kSilenceToRemove / kSpanLength;
constexpr Micros kLongestUnseen = 15 * kMinute;

// What the records of all the hosts of one service say of calls that could be its own.
struct Sighting {
  Micros last_seen = 0;  // 0 if no host has any in its last day of records
  bool stopped = true;
  bool complete = true;              // each host has a day of records since the service came there
  bool doubted = false;              // some traffic may or may not be such a call
  bool going_on = false;             // on a host that is reporting
  bool reporting = true;             // each host is
  std::optional<Micros> silent_for;  // the least that any of them has recorded since such a call
  Micros last_own = 0;               // the last call whose owner was that service alone, or 0
};

class Review {
 public:
  explicit Review(const ReviewSources& sources) : sources_(sources) {}

  Sighting CallsOf(ServiceId from, ServiceId to) const {
    Sighting sighting;
    const std::span<const HostId> hosts = sources_.catalog.HostsOf(from);
    const bool leased = sources_.catalog.service(from).leased();
    sighting.complete = !leased || !hosts.empty();  // a job is silent between its runs
    absl::btree_set<HostId> recorders(hosts.begin(), hosts.end());
    for (const HostId id :
         leased ? sources_.inventory.HostsIn(SectionOfService(from)) : std::vector<HostId>()) {
      if (!sources_.catalog.host(id).retired()) recorders.insert(id);
    }
    for (const HostId id : recorders) {
      const HostTraffic& host = sources_.inventory.host(id);
      const bool left = leased && !std::ranges::binary_search(hosts, id);
      sighting.complete &= left || HasDayOfRecords(from, id);
      const bool reporting = host.summarized >= sources_.now - kLongestUnsummarized;
      sighting.reporting &= left || reporting;
      const auto note_silence = [&](Micros recorded) {
        if (!left) sighting.silent_for = std::min(recorded, sighting.silent_for.value_or(recorded));
      };
      if (!left) note_silence(sources_.stays.RecordedFor(from, id, sources_.inventory));
      host.ForEachFlow(Side::kCalls, to, [&](const FlowKey& key, const HostTraffic::Flow& flow) {
        if (!key.CouldBeFrom(from)) return;
        note_silence(host.Silence(flow));
        if (IsGone(host, flow)) return;
        // What is in doubt neither renews a claim nor lets it go.
        if (!flow.confirmed()) {
          sighting.complete = false;
          sighting.doubted = true;
          return;
        }
        const Micros last = std::max(host.summarized - host.Silence(flow), Micros{1});
        sighting.last_seen = std::max(sighting.last_seen, last);
        sighting.stopped &= host.HasStopped(flow);
        sighting.going_on |= !host.HasStopped(flow) && reporting;
        if (key.caller() == from) sighting.last_own = std::max(sighting.last_own, last);
      });
    }
    return sighting;
  }

  // Whether some chain of the last day's calls may lead from one service to the other.
  bool MayReach(ServiceId from, ServiceId to) {
    const auto [entry, added] = reachable_.try_emplace(from);
    if (added) entry->second = Search(from);
    return entry->second.contains(to) || entry->second.contains(kNoService);
  }

 private:
  static bool IsGone(const HostTraffic& host, const HostTraffic::Flow& flow) {
    return host.Silence(flow) >= kSilenceToRemove;
  }

  bool HasDayOfRecords(ServiceId service, HostId host) const {
    // Its pod may be the very one whose interface isn't watched.
    if (sources_.inventory.host(host).ignores_interfaces && RunsInPods(sources_.catalog, service))
      return false;
    return sources_.stays.RecordedFor(service, host, sources_.inventory) >= kSilenceToRemove;
  }

  // The set has kNoService if the chain leads where this shard can't follow it.
  absl::flat_hash_set<ServiceId> Search(ServiceId from) const {
    absl::flat_hash_set<ServiceId> reached;
    for (std::vector<ServiceId> callers = {from}; !callers.empty();) {
      const ServiceId caller = callers.back();
      callers.pop_back();
      if (sources_.catalog.service(caller).leased() && sources_.catalog.HostsOf(caller).empty())
        return {kNoService};
      for (const HostId id : sources_.catalog.HostsOf(caller)) {
        const HostTraffic& host = sources_.inventory.host(id);
        if (!HasDayOfRecords(caller, id)) return {kNoService};
        for (const auto& [key, flow] : host.flows()) {
          const bool call = key.side == Side::kCalls && key.service != kNoService &&
                            key.CouldBeFrom(caller) && !IsGone(host, flow);
          if (call && reached.insert(key.service).second) callers.push_back(key.service);
        }
      }
    }
    return reached;
  }

  const ReviewSources& sources_;
  absl::flat_hash_map<ServiceId, absl::flat_hash_set<ServiceId>> reachable_;
};

// Whether nothing but the test of a chain of calls stands behind the claim, or a call that has failed.
// A `drives` is not tested again once the kernel has named the caller, so it goes when it has grown stale.
bool IsUnsupported(ClaimKey key, const Claims& claims, const ReviewSources& sources) {
  if (KindOf(key) == ClaimKind::kPrecedes) return true;
  const pb::Edge& edge = claims.all().at(key).edge();
  if (edge.has_grounds()) return !sources.dedications.Upholds(key, claims, sources.catalog);
  if (KindOf(key) == ClaimKind::kDrives) {
    const Claim* named = claims.Published(WithKind(key, ClaimKind::kCalls));
    return edge.stale() && named != nullptr && !named->edge().has_grounds() && !named->edge().stale();
  }
  const auto call = claims.all().find(WithKind(key, ClaimKind::kCalls));
  if (call == claims.all().end()) return true;
  if (!call->second.has_removal()) return false;
  if (call->second.removal().grounds() == kUnconfirmed) return true;
  return KindOf(key) == ClaimKind::kReaches &&
         call->second.edge().experiment() != claims.all().at(key).edge().experiment();
}

bool IsRetired(ClaimKey key, const Catalog& catalog) {
  const pb::Catalog::Service& from = catalog.service(FromOf(key));
  return (from.leased() ? from.retired() : catalog.HostsOf(FromOf(key)).empty()) ||
         catalog.service(ToOf(key)).retired();
}

bool HasMoved(const Claim& claim, const Catalog& catalog) {
  const std::span<const HostId> hosts = catalog.HostsOf(FromOf(claim.key()));
  if (catalog.service(FromOf(claim.key())).leased()) return hosts.empty();
  return !hosts.empty() && !claim.hosts().empty() &&
         std::ranges::find_first_of(hosts, claim.hosts()) == hosts.end();
}

bool MayHold(ClaimKey key, const ReviewSources& sources) {
  const auto exempt = [&](ServiceId service) {
    return BudgetOf(sources.policy, sources.catalog, service) == 0;
  };
  return !sources.policy.paused() && !exempt(FromOf(key)) && !exempt(ToOf(key));
}

// Calls are dated by the summary that tells of them, which may come this much later.
constexpr Micros kSummaryLag = 2 * kMinute;
// A job's run speaks for the time since its last, but it takes three to make a day.
constexpr Micros kMostSilenceOfRun = kSilenceToRemove / 3;

// Whether the kernel has named the caller since the claim was doubted, and since either name was last wrong.
bool IsBorneOut(const Claim& call, const Sighting& sighting, const Identities& identities) {
  const Micros wrong_until = std::max({call.doubted_at(), identities.MisnamedUntil(FromOf(call.key())),
                                       identities.MisnamedUntil(ToOf(call.key()))});
  return sighting.last_own > (wrong_until == 0 ? 0 : wrong_until + kSummaryLag);
}

pb::TestRecord RemoveOn(std::string_view grounds, ClaimKey key, const Catalog& catalog, Micros now,
                        Ledger& ledger, Claims& claims) {
  pb::TestRecord record = ledger.GiveUp(key, catalog, claims);
  record.set_grounds(std::string(grounds));
  if (grounds == kRetired) record.set_catalog(catalog.data().version());
  Conclude(record, key, "removed", catalog, now);
  claims.Remove(key, record);
  return record;
}

}  // namespace

void EndWait(ClaimKey key, const Catalog& catalog, Micros now, Ledger& ledger, Claims& claims,
             std::vector<pb::TestRecord>& records) {
  // Holds outrank traces, and the traces' counts cover about this long.
  constexpr Micros kLately = kHour;
  const Claim* wait = claims.Published(key);
  if (wait != nullptr && now - InstantOf(wait->edge().last_confirmed()) >= kLately)
    records.push_back(RemoveOn(kUnawaited, key, catalog, now, ledger, claims));
}

// A bet that each span would have such a call. Its margin is the lowest chance that a day of silence rules
// out.
pb::TestRecord SilenceRecord(ClaimKey key, Micros silent_for, const Catalog& catalog, double threshold,
                             Micros now) {
  pb::TestRecord record;
  *record.mutable_opened() = StampOf(now - silent_for);
  record.set_threshold(threshold);
  pb::TestRecord::Part& part = *record.add_parts();
  part.set_name(KindOf(key) == ClaimKind::kCalls
                    ? "a day of complete records has no call that could be its own"
                    : "a day of complete records has no calls that could make it true");
  part.set_bet(pb::TestRecord::SILENT);
  part.set_margin(-std::expm1(-(threshold + 1) / kSilentSpans));
  part.set_threshold(threshold);
  Tally tally;
  tally.Add(Coin{}, 0, silent_for / kSpanLength);
  tally.Store(*part.mutable_tally());
  part.set_statistic(StatisticOf(part));
  for (const HostId host : catalog.HostsOf(FromOf(key))) record.add_hosts(catalog.host(host).name());
  Conclude(record, key, "removed", catalog, now);
  return record;
}

void ReviewClaims(const ReviewSources& sources, Ledger& ledger, Claims& claims,
                  std::vector<pb::TestRecord>& records) {
  const Catalog& catalog = sources.catalog;
  const Micros now = sources.now;
  const double threshold = ledger.Threshold(ClaimKind::kCalls, claims);
  Review review(sources);
  const auto runs = sources.stays.job_runs().TakeEndedBefore(now - kSummaryLag, sources.inventory);
  const auto remove_on = [&](std::string_view grounds, ClaimKey key) {
    records.push_back(RemoveOn(grounds, key, catalog, now, ledger, claims));
  };
  // The claims on one pair of services follow each other, the call first, and are as fresh as the call.
  // A `drives` stands alone.
  std::optional<ClaimKey> call;
  Sighting sighting;
  bool call_in_doubt = false;
  for (const auto& [key, claim] : claims.all()) {
    if (claim.has_removal()) continue;
    const ClaimKind kind = KindOf(key);
    if (IsUnsupported(key, claims, sources)) {
      remove_on(kWithdrawn, key);
      continue;
    }
    // Its calls are listed under the new name, where they are proved again.
    if (sources.heirs.IsRenamed(FromOf(key)) || sources.heirs.IsRenamed(ToOf(key))) {
      remove_on(kRetired, key);
      continue;
    }
    const ClaimKey first = kind == ClaimKind::kDrives ? key : WithKind(key, ClaimKind::kCalls);
    if (std::exchange(call, first) != first) {
      sighting = review.CallsOf(FromOf(key), ToOf(key));
      const Claim& called = claims.all().at(*call);
      if (called.doubted() && IsBorneOut(called, sighting, sources.identities)) claims.ClearDoubt(*call);
      call_in_doubt = called.doubted() && !called.has_removal();
    }
    const bool in_doubt = call_in_doubt || (kind == ClaimKind::kWaits && claim.doubted());
    const Micros last_seen = std::max(claim.last_seen(), sighting.last_seen);
    claims.Review(key, last_seen, in_doubt || (sighting.stopped && now - last_seen > kLongestUnseen), now);

    // Silence says nothing of a service whose process may be out of sight, or taken for a stranger.
    const Identities::Doubt* doubt = sources.identities.DoubtOf(FromOf(key), now);
    if ((doubt != nullptr && doubt->what().kind() != pb::IdentityDoubt::UNNAMED) ||
        sources.identities.HasStranger(ToOf(key)))
      continue;
    if (!catalog.WhyUnvouched(FromOf(key)).empty() || !catalog.WhyUnvouched(ToOf(key)).empty()) continue;
    for (auto [run, end] = runs.equal_range(FromOf(key)); run != end; ++run)
      claims.AddSilence(key, run->second.ended,
                        run->second.recorded && !sighting.doubted ? kMostSilenceOfRun : 0);
    // A wait can be tested only while its calls go on. For a call, their absence is the finding, but a caller
    // that has moved may have yet to start, and gets the usual day.
    const bool testable = kind == ClaimKind::kWaits ? sighting.going_on && !call_in_doubt
                                                    : sighting.reporting && !HasMoved(claim, catalog);
    if (claim.doubted() && IsTested(kind) && testable && MayHold(key, sources)) {
      claims.AddRetestTime(key, sources.elapsed);
      if (HasFailed(claim, ledger.RetestOf(key))) remove_on(kUnconfirmed, key);
    } else if (now - last_seen < kSilenceToRemove) {
      continue;
    } else if (IsRetired(key, catalog)) {
      remove_on(kRetired, key);
    } else if (claim.silent_for() >= kSilenceToRemove ||
               (kind == ClaimKind::kReaches ? !review.MayReach(FromOf(key), ToOf(key))
                                            : sighting.complete && sighting.last_seen == 0)) {
      const Micros silent_for =
          std::max(claim.silent_for(), std::min(sighting.silent_for.value_or(0), now - last_seen));
      if (silent_for >= kSilenceToRemove)
        claims.Remove(key, records.emplace_back(SilenceRecord(key, silent_for, catalog, threshold, now)));
    }
  }
}

}  // namespace ripplemap
