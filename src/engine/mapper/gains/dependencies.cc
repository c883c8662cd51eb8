#include "engine/mapper/gains/dependencies.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/core/split_work.h"
#include "engine/mapper/claims/review.h"
#include "engine/mapper/common/retest.h"
#include "engine/mapper/common/timestamps.h"
#include "engine/pairing/pairing.h"
#include "engine/pulse/wire.h"
#include "engine/span/believed_span.h"
#include "engine/stats/recompute.h"

namespace ripplemap {
namespace {

// Evidence grows with time, so looking at it less often as time goes on delays little.
constexpr uint64_t kMostRoundsBetweenReviews = 24;
constexpr uint64_t kAgeForEachRoundBetween = 120;
constexpr Micros kLongestBetweenReviews = 2 * kMostRoundsBetweenReviews * kSpanLength;
// The calls of one chain are told within this long of each other.
constexpr Micros kLongestChain = 2 * kMinute;
// A host that a service has left may follow its old plan for this long.
constexpr Micros kLifeOfOldPlan = 3 * kSpanLength;
// One service's bets on a span take about as long as this many messages take an analyzer.
constexpr size_t kWorkOfService = 3000;
constexpr size_t kMostFollowedInRound = 256;
// Saved tests keep their candidates until every host has told its calls again.
constexpr uint64_t kRoundsToTellCalls = 2 * kMinute / kSpanLength;
// Sums that come apart are sent within this long after their reports.
constexpr Micros kWaitForSums = 3 * kSecond;
// A span that no lull has had time for by then shows that the controllers lack CPU. Its bets would hold up
// every proof and plan for longer and longer, so only one such span in a few counts.
constexpr Micros kOverdue = kWaitForSums + kSpanLength;
constexpr SpanId kOverdueSpansForEachBet = 4;

constexpr const char* kHeldReplies = "answers that are due don't leave while a reply is held";

// For how long a doubted edge is tested, before it is given up.
Micros RetestTime(const Claim& claim) { return std::clamp(4 * claim.proof_took(), kHour, kDay); }

// Whether only flow records come from the service's hosts.
bool HasNoAnswers(ServiceId id, const Dependencies::Sources& sources) {
  const std::span<const HostId> hosts = sources.catalog.HostsOf(id);
  return !hosts.empty() && std::ranges::all_of(hosts, [&](HostId host) {
    const HostTraffic& traffic = sources.inventory.host(host);
    return traffic.summarized >= sources.now - kLongestUnsummarized && !ShowsAnswers(traffic.sensor);
  });
}

void NameSteps(ClaimKey key, const Steps::Through& through, const Catalog& catalog, pb::TestRecord& record) {
  record.mutable_parts(0)->set_name(kHeldReplies);
  for (size_t i = 0; i < through.size(); ++i) {
    const std::string& callee = catalog.service(through[i]).name();
    const ServiceId caller = i + 1 < through.size() ? through[i + 1] : FromOf(key);
    record.add_through(callee);
    record.mutable_parts(static_cast<int>(i + 1))
        ->set_name(fmt::format("in those requests, {} doesn't go on while the reply of {} is held",
                               catalog.service(caller).name(), callee));
  }
}

}  // namespace

Dependencies::Dependencies(const MapperOptions& options)
    : shard_{.index = options.shard, .count = options.shards},
      false_rate_(options.false_rate),
      sums_apart_(options.sums_apart) {
  if (options.pulse_secret) orders_.emplace(shard_, *options.pulse_secret);
}

Dependencies::Service& Dependencies::ServiceAt(ServiceId id) {
  const auto found = services_.find(id);
  return (found != services_.end() ? found : services_.emplace(id, Service{Dependent(id)}).first)->second;
}

void Dependencies::Add(const pb::HostReport& report, Micros dated, Micros now) {
  spans_.Add(report, now);
  calls_.Add(report.host(), report.pulses(), dated);
  demands_.Add(report.pulses());
}

void Dependencies::Add(const pb::Evidence& evidence, SpanId span) {
  ServiceAt(FromOf(evidence.claim())).dependent.steps().Add(evidence, span);
}

void Dependencies::Brief(ServiceId id, pb::Briefing& briefing) const {
  const auto service = services_.find(id);
  if (service == services_.end() || !service->second.settled) return;
  for (const ServiceId to : *service->second.settled)
    briefing.add_settled(ClaimOf(id, ClaimKind::kDepends, to));
}

void Dependencies::FollowCatalog(const Catalog& before, const Catalog& after, Micros now) {
  const Micros applied = std::max(now, InstantOf(after.data().applied()));
  for (ServiceId id = 0; id < before.service_count(); ++id) {
    const auto is_left = [&](HostId host) { return std::ranges::count(after.ServicesOn(host), id) == 0; };
    if (std::ranges::any_of(before.HostsOf(id), is_left)) spans_.Void(id, SpanOf(applied + kLifeOfOldPlan));
  }
}

void Dependencies::ForgetDroppedServices(const Catalog& catalog) {
  for (const ClaimKey key : claims_.ForgetDroppedServices(catalog)) unsaved_.erase(key);
}

void Dependencies::Reconsider(const absl::btree_set<ServiceId>& services, Micros since, Micros until) {
  // After a failover, a claim may rest on later spans than the tests do.
  for (const ServiceId misnamed : services) {
    if (SpanStart(spans_.last_taken() + 1) < since) break;
    services_.erase(misnamed);
    for (auto& [id, service] : services_) service.dependent.Forget(misnamed);
  }
  claims_.Doubt(
      [&](const Claim& claim) {
        return InstantOf(claim.edge().last_confirmed()) >= since &&
               (services.contains(FromOf(claim.key())) || services.contains(ToOf(claim.key())));
      },
      until);
  claims_lack_tests_ = true;
}

void Dependencies::Decide(const Sources& sources, Planner& planner, std::vector<pb::TestRecord>& records) {
  if (spans_.last_taken() > LastBelievedSpan(sources.now)) {
    // The clocks were set back. Spans may now come a second time, and no test may count one twice.
    spans_.RestartAfter(-1);
    services_.clear();
    claims_lack_tests_ = true;
  }
  if (std::exchange(claims_lack_tests_, false)) ReopenClaims(sources.now);
  trials_ = spans_.Close(sources.catalog, sources.now);
  BetOnSpans(sources.catalog, sources.identities, sources.now, sums_apart_ ? kOverdue : 0);
  FollowCalls(sources);
  if (++rounds_ >= next_review_) {
    next_review_ = rounds_ + std::min(rounds_ / kAgeForEachRoundBetween, kMostRoundsBetweenReviews);
    ReviewTests(sources, records);
    ReviewClaims(sources, records);
    calls_.ForgetOld(sources.now);
  }
  Schedule(sources, planner);
}

void Dependencies::Schedule(const Sources& sources, Planner& planner) {
  if (!orders_) return;
  for (const auto& [id, service] : services_) demands_.Follow(id, service.dependent, sources.now);
  demands_.Give(sources.catalog, sources.now, planner);
  orders_->Give(sources.catalog, sources.policy, sources.now, planner);
}

void Dependencies::BetBetweenRounds(const Catalog& catalog, const Identities& identities, Micros last_round) {
  if (!claims_lack_tests_) BetOnSpans(catalog, identities, last_round, kWaitForSums);
}

void Dependencies::BetOnSpans(const Catalog& catalog, const Identities& identities, Micros now,
                              Micros closed_for) {
  const auto trusts = [&](ServiceId id, SpanId span) {
    return identities.Trusts(id, SpanStart(span + 1)) && catalog.WhyUnvouched(id).empty();
  };
  const auto is_shed = [&] {
    return closed_for == kOverdue && spans_.last_taken() % kOverdueSpansForEachBet != 0;
  };
  const auto reads = [&](ServiceId id) {
    return !is_shed() && (candidates_.contains(id) || (restored_ && rounds_ < 2 * kRoundsToTellCalls));
  };
  while (std::optional<PulseSpans::Joined> span = spans_.Take(catalog, now, {closed_for, trusts, reads})) {
    if (is_shed()) {
      shed_spans_ += span->sums.empty() ? 0 : 1;
    } else {
      Bet(*std::move(span));
    }
  }
}

void Dependencies::Bet(PulseSpans::Joined span) {
  if (orders_) orders_->Add(span.trials);
  for (const auto& [id, sums] : span.sums) demands_.NoteTimed(id, SpanStart(span.span));
  CountRetestTime(span);
  const PulseBoard board(std::move(span.trials));
  std::vector<std::pair<Dependent*, const std::vector<std::string>*>> jobs;
  for (const auto& [id, packed] : span.sums) jobs.emplace_back(&ServiceAt(id).dependent, &packed);
  SplitWork(jobs.size(), jobs.size() * kWorkOfService, [&](size_t i) {
    SlotSums sums;
    for (const std::string& packed : *jobs[i].second) {
      std::optional<SlotSums> instance = UnpackSums(packed);
      // The others' sums would be set against all of the service's requests.
      if (!instance) return;
      if (&packed == &jobs[i].second->front()) {
        sums = *std::move(instance);
      } else {
        sums += *instance;
      }
    }
    jobs[i].first->Add(span.span, sums, board);
  });
}

// Only a span in which an edge could have been borne out counts against it.
void Dependencies::CountRetestTime(const PulseSpans::Joined& span) {
  for (const auto& [key, claim] : claims_.all()) {
    if (!claim.doubted() || !span.sums.contains(FromOf(key)) || span.trials[ToOf(key)].odds == 0) continue;
    if (std::ranges::all_of(span.sums.at(FromOf(key)), AreSumsOfThisRelease))
      claims_.AddRetestTime(key, kSpanLength);
  }
}

void Dependencies::ReopenClaims(Micros now) {
  for (const auto& [key, claim] : claims_.all()) {
    if (claim.has_removal()) continue;
    candidates_.insert(ToOf(key));
    const pb::Edge& edge = claim.edge();
    ServiceAt(FromOf(key))
        .dependent.Reopen(ToOf(key),
                          {.estimate = edge.gain(),
                           .low = edge.gain_low(),
                           .high = edge.has_gain_high() ? edge.gain_high() : INFINITY,
                           .queued = edge.has_why_no_gain()},
                          now);
  }
}

std::vector<Dependent::Candidate> Dependencies::CandidatesOf(ServiceId id, const Sources& sources) const {
  constexpr size_t kMostSampled = 16;
  std::vector<Dependent::Candidate> candidates = calls_.Reach(id);
  for (Dependent::Candidate& candidate : candidates) {
    const std::span<const HostId> all = sources.catalog.HostsOf(candidate.service);
    const std::span<const HostId> hosts = all.first(std::min(all.size(), kMostSampled));
    const auto recorded =
        std::ranges::count_if(hosts, [&](HostId host) { return spans_.IsRecorded(host, sources.now); });
    if (recorded > 0)
      candidate.ways.recorded = static_cast<float>(recorded) / static_cast<float>(hosts.size());
  }
  return candidates;
}

// In a large estate some call is new in nearly every round, so the services take turns.
void Dependencies::FollowCalls(const Sources& sources) {
  auto next = services_.upper_bound(last_followed_);
  for (size_t turns = std::min(services_.size(), kMostFollowedInRound); turns > 0; --turns) {
    if (next == services_.end()) next = services_.begin();
    auto& [id, service] = *next++;
    last_followed_ = id;
    if (service.loaded && rounds_ < kRoundsToTellCalls) continue;
    if (std::exchange(service.calls_version, calls_.version()) == calls_.version()) continue;
    const std::vector<Dependent::Candidate> reached = CandidatesOf(id, sources);
    for (const Dependent::Candidate& candidate : reached) candidates_.insert(candidate.service);
    service.dependent.SetCandidates(reached);
  }
}

void Dependencies::ReviewTests(const Sources& sources, std::vector<pb::TestRecord>& records) {
  for (auto& [id, service] : services_) {
    const Dependent::Rules rules{.to_prove = ThresholdAfter(opened_, claims_.published(ClaimKind::kDepends),
                                                            false_rate_, shard_.count),
                                 .to_remove = LowestThreshold(false_rate_),
                                 .retest_after = TimeToRetest(id)};
    Dependent::Findings findings = service.dependent.Review(sources.now, rules);
    if (std::vector<ServiceId> settled = service.dependent.Settled(); settled != service.settled) {
      service.settled = std::move(settled);
      newly_briefed_.insert(id);
    }
    opened_ += findings.opened;
    for (Dependent::Finding& finding : findings.list) Publish(id, std::move(finding), sources, records);
  }
}

void Dependencies::Publish(ServiceId from, Dependent::Finding finding, const Sources& sources,
                           std::vector<pb::TestRecord>& records) {
  const ClaimKey key = ClaimOf(from, ClaimKind::kDepends, finding.dependency);
  // Tests are saved less often than claims, so after a restart one can end a second time.
  if (!finding.gain && claims_.Published(key) == nullptr) return;
  pb::TestRecord& record = records.emplace_back(std::move(finding.record));
  *record.mutable_opened() = StampOf(finding.opened);
  absl::btree_set<HostId> hosts;
  for (const ServiceId id : {from, finding.dependency})
    hosts.insert(sources.catalog.HostsOf(id).begin(), sources.catalog.HostsOf(id).end());
  for (const HostId host : hosts) record.add_hosts(sources.catalog.host(host).name());
  if (finding.gain) NameSteps(key, finding.through, sources.catalog, record);
  Conclude(record, key, finding.gain ? "confirmed" : "removed", sources.catalog, sources.now);
  if (!finding.gain) return claims_.Remove(key, record);

  const Claim* published = claims_.Published(key);
  const bool same_proof =
      published != nullptr && InstantOf(published->edge().last_confirmed()) == finding.proved;
  Claim& claim = same_proof ? claims_.Restate(key, record) : claims_.Confirm(key, record);
  claim.set_proof_took(finding.proved - finding.opened);
  pb::Edge& edge = *claim.mutable_edge();
  edge.clear_gain();
  edge.clear_why_no_gain();
  if (finding.gain->queued) {
    edge.set_why_no_gain(record.gain().why_no_estimate());
  } else {
    edge.set_gain(finding.gain->estimate);
  }
  *edge.mutable_gain_since() = record.gain().has_since() ? record.gain().since() : record.opened();
  edge.set_gain_low(finding.gain->low);
  edge.clear_gain_high();
  edge.clear_why_no_gain_high();
  if (record.gain().has_high()) {
    edge.set_gain_high(record.gain().high());
  } else {
    edge.set_why_no_gain_high(record.gain().why_no_high());
  }
  *edge.mutable_last_confirmed() = StampOf(finding.proved);
}

CallGraph::Chain Dependencies::ChainOf(ClaimKey key, Micros since, const Sources& sources) const {
  const auto is_recorded = [&](ServiceId id) {
    const std::span<const HostId> hosts = sources.catalog.HostsOf(id);
    return !hosts.empty() && sources.catalog.WhyUnvouched(id).empty() &&
           sources.identities.DoubtOf(id, sources.now) == nullptr &&
           std::ranges::all_of(hosts, [&](HostId host) { return spans_.IsRecorded(host, sources.now); });
  };
  return calls_.ChainSince(FromOf(key), ToOf(key), since, is_recorded);
}

// Returns for how long complete records have had no chain of calls behind the claim.
Micros Dependencies::FollowSilence(ClaimKey key, const Sources& sources) {
  const Claim& claim = claims_.all().at(key);
  const CallGraph::Chain chain = ChainOf(key, claim.last_seen() - kLongestChain, sources);
  const Micros last_seen = chain == CallGraph::Chain::kMade ? sources.now : claim.last_seen();
  // Its proof took hundreds of calls, so no chance explains as long a silence.
  const Micros long_silence = std::clamp(claim.proof_took(), kLongestChain, kHour);
  const bool stopped = chain != CallGraph::Chain::kMade && claim.silent_for() > long_silence;
  const bool named =
      !sources.identities.HasStranger(ToOf(key)) && sources.catalog.WhyUnvouched(ToOf(key)).empty();
  if (rounds_ >= kRoundsToTellCalls) {
    const bool cut_off =
        named && ChainOf(key, sources.now - long_silence, sources) == CallGraph::Chain::kNone;
    ServiceAt(FromOf(key)).dependent.SetCutOff(ToOf(key), cut_off);
  }
  claims_.Review(key, last_seen, claim.doubted() || stopped, sources.now);
  const bool recorded = chain == CallGraph::Chain::kNone && named;
  return claims_.AddSilence(key, sources.now, recorded ? kLongestBetweenReviews : 0);
}

void Dependencies::ReviewClaims(const Sources& sources, std::vector<pb::TestRecord>& records) {
  const Catalog& catalog = sources.catalog;
  const auto remove = [&](ClaimKey key, const pb::TestRecord& record) {
    claims_.Remove(key, record);
    ServiceAt(FromOf(key)).dependent.Forget(ToOf(key));
  };
  for (const auto& [key, claim] : claims_.all()) {
    if (claim.has_removal()) continue;
    const bool retired = catalog.service(FromOf(key)).retired() || catalog.service(ToOf(key)).retired();
    if (retired) {
      claims_.Review(key, claim.last_seen(), true, sources.now);
    } else if (FollowSilence(key, sources) >= kSilenceToRemove) {
      remove(key, records.emplace_back(SilenceRecord(key, claim.silent_for(), catalog,
                                                     LowestThreshold(false_rate_), sources.now)));
      continue;
    }
    const bool gone = retired && sources.now - claim.last_seen() >= kDay;
    const bool withdrawn = claim.doubted() && HasNoAnswers(FromOf(key), sources);
    if (!gone && !withdrawn && !(claim.doubted() && claim.retested_for() >= RetestTime(claim))) continue;
    std::optional<pb::TestRecord::Part> retest = ServiceAt(FromOf(key)).dependent.steps().Nearest(ToOf(key));
    // A step that has had no bet, as when its host rests, says nothing against the edge.
    const bool is_losing = retest && retest->statistic() < 0;
    if (!gone && !withdrawn && !is_losing && claim.retested_for() < kDay) continue;
    pb::TestRecord& record = records.emplace_back();
    if (retest) {
      retest->set_name(kHeldReplies);
      retest->set_weight(1);
      *record.add_parts() = *std::move(retest);
    }
    *record.mutable_opened() = StampOf(gone ? claim.last_seen() : claim.doubted_at());
    record.set_threshold(LowestThreshold(false_rate_));
    record.set_grounds(std::string(gone ? kRetired : withdrawn ? kWithdrawn : kUnconfirmed));
    if (gone) record.set_catalog(catalog.data().version());
    Conclude(record, key, "removed", catalog, sources.now);
    remove(key, record);
  }
}

void Dependencies::ListBounds(const Catalog& catalog, ServiceId from, pb::Map& map) const {
  const auto service = services_.find(from);
  if (service == services_.end() || catalog.service(from).retired()) return;
  for (const auto& [to, high] : service->second.dependent.Bounds()) {
    if (catalog.service(to).retired()) continue;
    pb::GainBound& bound = *map.add_gain_bounds();
    bound.set_from(catalog.service(from).name());
    bound.set_to(catalog.service(to).name());
    bound.set_gain_high(high);
  }
}

absl::btree_set<ServiceId> Dependencies::TakeChanged(const Catalog& catalog) {
  claims_.TakeReopenedOrSettled();
  absl::btree_set<ServiceId> services;
  for (const ClaimKey key : claims_.TakeChanged()) {
    unsaved_.insert(key);
    services.insert(FromOf(key));
  }
  for (const HostId host : spans_.TakeClockNews()) {
    for (const ServiceId id : catalog.ServicesOn(host)) {
      if (shard_.Has(id)) services.insert(id);
    }
  }
  return services;
}

void Dependencies::Store(pb::MapperState::Depends& state) const {
  state.set_last_span(spans_.last_taken());
  state.set_tests_opened(opened_);
  for (const auto& [key, claim] : claims_.all()) *state.add_claims() = claim;
  for (const auto& [id, service] : services_) {
    pb::MapperState::Depends::Tests& tests = *state.add_tests();
    tests.set_service(id);
    tests.set_saved(service.dependent.Save());
  }
}

void Dependencies::StoreChanges(pb::MapperState::Depends& state) {
  state.set_tests_opened(opened_);
  for (const ClaimKey key : std::exchange(unsaved_, {})) *state.add_claims() = claims_.all().at(key);
}

void Dependencies::Load(const pb::MapperState::Depends& state, uint32_t sharers) {
  spans_.RestartAfter(std::max(spans_.last_taken(), state.last_span()));
  opened_ += (state.tests_opened() + sharers - 1) / sharers;
  for (const Claim& claim : state.claims()) {
    if (shard_.Has(FromOf(claim.key()))) claims_.Load(claim);
  }
  for (const pb::MapperState::Depends::Tests& tests : state.tests()) {
    if (!shard_.Has(tests.service())) continue;
    Service& service = ServiceAt(tests.service());
    service.loaded = service.dependent.Load(tests.saved());
    restored_ = true;
  }
  claims_lack_tests_ = true;
}

}  // namespace ripplemap
