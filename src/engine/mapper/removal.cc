#include "engine/mapper/removal.h"

#include <absl/container/flat_hash_set.h>

#include "engine/mapper/question.h"
#include "engine/mapper/removal_orphans.h"
#include "engine/mapper/removal_proof.h"
#include "engine/mapper/removal_sightings.h"
#include "engine/mapper/shown_calls.h"
#include "engine/mapper/timestamps.h"

namespace ripplemap {
namespace {

constexpr Micros kStaleAfter = kDay;
constexpr Micros kWatchAfter = 2 * kMinute;
constexpr Micros kSightedFor = 3 * kMinute;  // after a confirmation
constexpr Micros kBetweenOrphanSearches = 10 * kMinute;

bool AnyTraffic(const HostView& host, ServiceId callee) {
  return host.CallsTo(callee).last_seen == host.summarized ||
         std::any_of(host.other.begin(), host.other.end(), [&](const auto& entry) {
           return !entry.first.inbound && entry.first.service == callee &&
                  entry.second.last_seen == host.summarized;
         });
}

// Null unless the call is being watched on that host.
Claim::Watch::Host* FindWatch(Claim& claim, HostId host) {
  if (!claim.has_watch()) return nullptr;
  auto& hosts = *claim.mutable_watch()->mutable_hosts();
  const auto found = std::ranges::find(hosts, host, &Claim::Watch::Host::host);
  return found == hosts.end() ? nullptr : &*found;
}

void AddEvidence(const pb::Evidence& evidence, Claim::Watch::Host& watch) {
  const auto found = std::ranges::find(*watch.mutable_evidence(), evidence.kind(), &pb::Evidence::kind);
  if (found == watch.mutable_evidence()->end()) {
    *watch.add_evidence() = evidence;
    return;
  }
  Tally tally(found->tally());
  tally.Add(evidence.tally());
  found->clear_tally();
  tally.Store(*found->mutable_tally());
}

void OpenWatch(std::span<const HostId> hosts, Micros now, Claim::Watch& watch) {
  watch.Clear();
  watch.set_since(now);
  for (const HostId id : hosts) {
    Claim::Watch::Host& host = *watch.add_hosts();
    host.set_host(id);
    host.set_silent_since(now);
  }
}

void RemoveOrphans(const Survey& survey, const Catalog& catalog, Micros now, Claims& claims,
                   std::vector<pb::TestRecord>& records) {
  for (const Orphan& orphan : FindOrphans(claims, survey, catalog, now)) {
    pb::TestRecord& record = records.emplace_back();
    *record.mutable_parts() = orphan.call->absence();
    *record.mutable_opened() = orphan.call->removal().at();
    record.add_rests_on(orphan.call->removal().experiment());
    Conclude(record, orphan.kind, orphan.pair, "removed", catalog, now);
    claims.Remove(orphan.kind, orphan.pair, record);
  }
}

// An edge is also stale when the call that it was proved with is.
void MarkStale(Micros now, Claims& claims) {
  absl::flat_hash_set<std::string_view> doubted;
  for (const auto& [pair, claim] : claims.of(Kind::kCalls)) {
    if (claim.has_watch() || claim.has_removal()) doubted.insert(claim.edge().experiment());
  }
  for (const Kind kind : kKinds) {
    for (auto& [pair, claim] : claims.of(kind)) {
      if (claim.has_removal()) continue;
      const bool old = now - InstantOf(claim.edge().last_confirmed()) > kStaleAfter;
      claims.SetStale(claim, old || doubted.contains(claim.edge().experiment()) ||
                                 std::ranges::any_of(claim.rests_on(), [&](const std::string& id) {
                                   return doubted.contains(id);
                                 }));
    }
  }
}

}  // namespace

void Remover::Absorb(const pb::HostReport& report, const Survey& survey, const Catalog& catalog,
                     Claims& claims) const {
  Claims::OfKind& calls = claims.of(Kind::kCalls);
  for (const pb::Evidence& evidence : report.evidence()) {
    if (!BearsOnAbsence(evidence.kind())) continue;
    const auto claim = calls.find(PairOf(evidence.caller(), evidence.callee()));
    if (claim == calls.end()) continue;
    if (Claim::Watch::Host* watch = FindWatch(claim->second, report.host())) AddEvidence(evidence, *watch);
  }
  if (!report.has_summary()) return;
  const HostView& host = survey.host(report.host());
  for (const ServiceId caller : catalog.ServicesOn(report.host())) {
    const auto& instances = report.summary().instances();
    const auto instance = std::ranges::find(instances, caller, &pb::HostSummary::Instance::service);
    for (auto claim = calls.lower_bound(PairOf(caller, 0));
         claim != calls.end() && FirstOf(claim->first) == caller; ++claim) {
      Claim::Watch::Host* watch = FindWatch(claim->second, report.host());
      if (watch == nullptr) continue;
      if (AnyTraffic(host, SecondOf(claim->first))) {
        watch->set_silent_since(host.summarized);
        watch->set_silent_requests(0);
      } else if (instance != instances.end()) {
        watch->set_silent_requests(watch->silent_requests() + instance->requests());
      }
    }
  }
}

bool Remover::KeepWatch(const Survey& survey, const Catalog& catalog, Micros now, Claim& claim) {
  if (claim.sightings().empty() || now <= InstantOf(claim.edge().last_confirmed()) + kSightedFor)
    NoteSightings(survey, catalog, claim);
  const Sight sight = LookFor(claim, survey, catalog, now);
  if (sight == Sight::kSeen) {
    Show(claim, FindShownCalls(survey, catalog, claim.pair()), now);
    claim.clear_watch();
    return false;
  }
  const auto hosts = catalog.HostsOf(FirstOf(claim.pair()));
  if (!claim.has_watch() && (sight != Sight::kMissing || now - claim.last_shown() < kWatchAfter))
    return false;
  if (!claim.has_watch() ||
      !std::ranges::equal(claim.watch().hosts(), hosts, {}, &Claim::Watch::Host::host)) {
    OpenWatch(hosts, now, *claim.mutable_watch());
    opened_ += kAbsenceTests * hosts.size();
  }
  // Calls may go on where no records come from, so the wait begins again.
  if (!std::ranges::all_of(hosts, [&](HostId id) { return survey.host(id).Fresh(now); }))
    claim.mutable_watch()->set_since(now);
  return sight == Sight::kMissing;
}

void Remover::Review(const Survey& survey, const Catalog& catalog, double false_rate, Micros now,
                     Claims& claims, std::vector<pb::TestRecord>& records) {
  for (auto& [pair, claim] : claims.of(Kind::kCalls)) {
    if (claim.has_removal() || !KeepWatch(survey, catalog, now, claim)) continue;
    const double threshold = Thresholds::For(false_rate, opened_, 0).ripple;
    const ProofOfAbsence proof = ProveAbsence(claim, survey, catalog, claims, threshold, now);
    if (proof.parts.empty()) continue;
    pb::TestRecord& record = records.emplace_back();
    record.mutable_parts()->Assign(proof.parts.begin(), proof.parts.end());
    *record.mutable_opened() = StampOf(claim.watch().since());
    for (const HostId id : proof.hosts) record.add_hosts(catalog.host(id).name());
    Conclude(record, Kind::kCalls, pair, "removed", catalog, now);
    claims.Remove(Kind::kCalls, pair, record);
    *claim.mutable_absence() = record.parts();
    next_orphan_search_ = now;
  }
  if (now >= next_orphan_search_) {
    RemoveOrphans(survey, catalog, now, claims, records);
    next_orphan_search_ = now + kBetweenOrphanSearches;
  }
  MarkStale(now, claims);
}

}  // namespace ripplemap
