#include "engine/mapper/gains/dependencies.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/catalog/renamings.h"
#include "engine/mapper/claims/review.h"
#include "engine/mapper/common/retest.h"
#include "engine/mapper/common/timestamps.h"
#include "engine/mapper/gains/consumers.h"
#include "engine/pairing/pairing.h"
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

// These decide when a gain is stored again. Each such record is kept for good.
constexpr Micros kPauseBetweenGains = 30 * kSecond;
constexpr double kClearChange = 0.8;     // as a factor
constexpr double kLastingChange = 0.93;  // in its place, once the stored gain is this old
constexpr Micros kOldGain = CallGraph::kMemory + 30 * kMinute;
constexpr double kSlightRise = 1.05;  // of an upper end, which must stay one
constexpr double kSlightGain = 0.005;
// A shard that has started again has lost its samples, so for this long it widens no older gain.
constexpr Micros kTimeToSample = 15 * kMinute;
// An edge has ended once its retest has lasted this long, and its gain is below both of the others.
constexpr Micros kShortestRetest = kHour;
constexpr double kLargestEndedGain = 0.05;
constexpr double kLargestEndedShare = 0.1;  // of what it was

constexpr const char* kHeldReplies = "answers that are due don't leave while a reply is held";

bool IsNews(const Gain& gain, const pb::Edge& edge, Micros now) {
  if (gain.has_high() != edge.has_gain_high() || gain.why_no_estimate().empty() != edge.has_gain())
    return true;
  const double change = now - InstantOf(edge.gain_since()) < kOldGain ? kClearChange : kLastingChange;
  const auto is_less = [&](double one, double other) { return one < change * other - kSlightGain; };
  if (edge.has_gain() && (is_less(gain.estimate(), edge.gain()) || is_less(edge.gain(), gain.estimate())))
    return true;
  if (gain.estimate() < edge.gain_low() || is_less(edge.gain_low(), gain.low())) return true;
  return gain.has_high() && (gain.estimate() > edge.gain_high() || is_less(gain.high(), edge.gain_high()) ||
                             gain.high() > kSlightRise * edge.gain_high() + kSlightGain);
}

void SetGain(const Gain& gain, pb::Edge& edge) {
  edge.clear_gain();
  edge.clear_why_no_gain();
  edge.clear_gain_high();
  edge.clear_why_no_gain_high();
  gain.why_no_estimate().empty() ? edge.set_gain(gain.estimate())
                                 : edge.set_why_no_gain(gain.why_no_estimate());
  gain.has_high() ? edge.set_gain_high(gain.high()) : edge.set_why_no_gain_high(gain.why_no_high());
  edge.set_gain_low(gain.low());
  *edge.mutable_gain_since() = gain.since();
}

// The samples take every call on a request's critical path to pass a delay on, and holds may have shown
// otherwise.
Gain GainOn(ServiceId dependency, const GainFlow& gains, const Dependent& dependent) {
  Gain gain = gains.On(dependency);
  gain.set_estimate(std::max(gain.estimate() * dependent.steps().PassingShare(dependency), gain.low()));
  return gain;
}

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
    : shard_{.index = options.shard, .count = options.shards}, false_rate_(options.false_rate) {}

void Dependencies::Add(const pb::HostReport& report, Micros dated, Micros now) {
  if (!report.untested()) last_span_ = std::max<SpanId>(last_span_, report.span());
  calls_.Add(report, dated, now);
}

void Dependencies::Add(const pb::Evidence& evidence, SpanId span) {
  services_[FromOf(evidence.claim())].dependent.Add(evidence, span);
}

void Dependencies::ListTraces(const Catalog& catalog, ServiceId from, pb::Map& map) const {
  const auto service = services_.find(from);
  if (service == services_.end() || IsGone(catalog, from)) return;
  for (const Steps::Trace& trace : service->second.traces) {
    if (IsGone(catalog, trace.origin)) continue;
    pb::Trace& listed = *map.add_traces();
    listed.set_from(catalog.service(from).name());
    listed.set_to(catalog.service(trace.origin).name());
    listed.set_ignored(trace.ignored);
    for (const ServiceId id : trace.through) listed.add_through(catalog.service(id).name());
  }
}

void Dependencies::ForgetDroppedServices(const Catalog& catalog) {
  for (const ClaimKey key : claims_.ForgetDroppedServices(catalog)) unsaved_.erase(key);
}

void Dependencies::Reconsider(const absl::btree_set<ServiceId>& services, Micros since, Micros until) {
  // After a failover, a claim may rest on later spans than the tests do.
  for (const ServiceId misnamed : services) {
    if (SpanStart(last_span_ + 1) < since) break;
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

absl::btree_set<ServiceId> Dependencies::DoubtFormerConsumers(const Catalog& catalog,
                                                              const Inventory& inventory, Micros now) {
  absl::btree_set<ServiceId> former;
  for (auto& [id, service] : services_) {
    if (!service.dependent.is_consumer() || !TakesRequests(id, catalog, inventory)) continue;
    service.dependent = {};
    former.insert(id);
  }
  if (former.empty()) return former;
  claims_.Doubt([&](const Claim& claim) { return former.contains(FromOf(claim.key())); }, now);
  claims_lack_tests_ = true;
  return former;
}

void Dependencies::Decide(const Sources& sources, std::vector<pb::TestRecord>& records) {
  if (last_span_ > LastBelievedSpan(sources.now)) {
    // The clocks were set back. Spans may now come a second time, and no test may count one twice.
    last_span_ = -1;
    services_.clear();
    claims_lack_tests_ = true;
  }
  if (std::exchange(claims_lack_tests_, false)) {
    for (const auto& [key, claim] : claims_.all()) {
      if (!claim.has_removal()) services_[FromOf(key)].dependent.Reopen(ToOf(key), sources.now);
    }
  }
  const bool is_awaited = open_tests_.FollowPolicy(sources.policy, sources.catalog, sources.now);
  if (++rounds_ < next_review_ && !is_awaited) return;
  next_review_ = rounds_ + std::min(rounds_ / kAgeForEachRoundBetween, kMostRoundsBetweenReviews);
  calls_.Advance(sources.catalog, sources.now);
  for (auto& [id, service] : services_) ReviewService(id, service, sources, records);
  ReviewClaims(sources, records);
  std::map<ServiceId, Dependent*> tests;
  for (auto& [id, service] : services_) tests[id] = &service.dependent;
  open_tests_.Review({.catalog = sources.catalog,
                      .policy = sources.policy,
                      .calls = calls_,
                      .threshold = Threshold(),
                      .now = sources.now},
                     tests);
  reviewed_ = sources.now;
}

double Dependencies::Threshold() const {
  return ThresholdAfter(opened_, claims_.published(ClaimKind::kDepends), false_rate_, shard_.count);
}

void Dependencies::ReviewService(ServiceId id, Service& service, const Sources& sources,
                                 std::vector<pb::TestRecord>& records) {
  const Dependent::Findings findings = service.dependent.Review(sources.now, {Threshold(), TimeToRetest(id)});
  opened_ += findings.opened;
  std::vector<ServiceId> edges;
  for (const auto& [to, study] : service.dependent.studies()) {
    if (study.has_edge) edges.push_back(to);
  }
  std::vector<Steps::Trace> traces = service.dependent.steps().Traces();
  std::erase_if(traces,
                [&](const Steps::Trace& trace) { return std::ranges::count(edges, trace.origin) > 0; });
  for (const Steps::Trace& trace : traces) {
    if (trace.ignored) ended_waits_.insert(ClaimOf(id, ClaimKind::kWaits, trace.origin));
  }
  if (std::exchange(service.traces, traces) != traces) newly_traced_.insert(id);
  const bool is_due = !edges.empty() && std::abs(sources.now - service.measured) >= kPauseBetweenGains;
  if (!is_due && findings.proved.empty()) return;
  if (is_due) service.measured = sources.now;
  const GainFlow gains(calls_, sources.catalog, id);
  for (const ServiceId to : edges) {
    const ClaimKey key = ClaimOf(id, ClaimKind::kDepends, to);
    if (std::ranges::count(findings.proved, to) > 0) {
      Publish(key, GainOn(to, gains, service.dependent), sources, records);
    } else if (claims_.Published(key) == nullptr) {
      // Tests are saved less often than claims, so after a restart one can outlive its edge.
      service.dependent.Forget(to);
    } else if (is_due) {
      FollowGain(key, gains, sources, records);
    }
  }
}

void Dependencies::FollowGain(ClaimKey key, const GainFlow& gains, const Sources& sources,
                              std::vector<pb::TestRecord>& records) {
  Dependent& dependent = services_.at(FromOf(key)).dependent;
  Dependent::Study& study = dependent.studies().at(ToOf(key));
  const pb::Edge& edge = claims_.Published(key)->edge();
  const Gain gain = GainOn(ToOf(key), gains, dependent);
  study.highest_gain = std::max({study.highest_gain, edge.gain(), edge.gain_low()});
  const bool is_narrower = gain.has_high() && (!edge.has_gain_high() || gain.high() < edge.gain_high());
  const bool is_older = InstantOf(edge.gain_since()) < calls_.since() - kSecond;
  if (is_older && !is_narrower && sources.now - calls_.since() < kTimeToSample) return;

  const double bar = std::min(kLargestEndedGain, kLargestEndedShare * study.highest_gain);
  if (study.retested && sources.now - *study.retested >= kShortestRetest &&
      gains.IsUnawaited(ToOf(key), bar) && !dependent.steps().IsAhead(ToOf(key))) {
    pb::TestRecord record = RemovalOn(kUnawaited, key, *study.retested, sources);
    *record.mutable_gain() = gain;
    ended_waits_.insert(WithKind(key, ClaimKind::kWaits));
    return Remove(key, std::move(record), records);
  }
  if (study.proof && IsNews(gain, edge, sources.now)) Publish(key, gain, sources, records);
}

// With the pair's latest proof.
void Dependencies::Publish(ClaimKey key, const Gain& gain, const Sources& sources,
                           std::vector<pb::TestRecord>& records) {
  const Dependent::Study& study = services_.at(FromOf(key)).dependent.studies().at(ToOf(key));
  const Steps::Proof& proof = study.proof.value();
  pb::TestRecord& record = records.emplace_back(proof.record);
  *record.mutable_opened() = StampOf(study.opened);
  *record.mutable_gain() = gain;
  record.mutable_gain()->mutable_since()->set_seconds(
      std::max(calls_.since(), sources.now - CallGraph::kMemory) / kSecond);
  absl::btree_set<HostId> hosts;
  for (const ServiceId id : {FromOf(key), ToOf(key)})
    hosts.insert(sources.catalog.HostsOf(id).begin(), sources.catalog.HostsOf(id).end());
  for (const HostId host : hosts) record.add_hosts(sources.catalog.host(host).name());
  NameSteps(key, proof.through, sources.catalog, record);
  Conclude(record, key, "confirmed", sources.catalog, sources.now);

  const Claim* published = claims_.Published(key);
  const bool same_proof =
      published != nullptr && InstantOf(published->edge().last_confirmed()) == study.proved;
  if (!same_proof && proof.through.empty())
    (proofs_of_waits_[WithKind(key, ClaimKind::kWaits)] = record).clear_gain();
  Claim& claim = same_proof ? claims_.Restate(key, record) : claims_.Confirm(key, record);
  claim.set_proof_took(study.proved - study.opened);
  SetGain(record.gain(), *claim.mutable_edge());
  *claim.mutable_edge()->mutable_last_confirmed() = StampOf(study.proved);
}

void Dependencies::Remove(ClaimKey key, pb::TestRecord record, std::vector<pb::TestRecord>& records) {
  claims_.Remove(key, records.emplace_back(std::move(record)));
  services_[FromOf(key)].dependent.Forget(ToOf(key));
}

// The record has what the retest had.
pb::TestRecord Dependencies::RemovalOn(std::string_view grounds, ClaimKey key, Micros opened,
                                       const Sources& sources) {
  pb::TestRecord record;
  if (std::optional<pb::TestRecord::Part> retest =
          services_[FromOf(key)].dependent.steps().Nearest(ToOf(key))) {
    retest->set_name(kHeldReplies);
    retest->set_weight(1);
    *record.add_parts() = *std::move(retest);
  }
  *record.mutable_opened() = StampOf(opened);
  record.set_threshold(LowestThreshold(false_rate_));
  record.set_grounds(std::string(grounds));
  if (grounds == kRetired) record.set_catalog(sources.catalog.data().version());
  Conclude(record, key, "removed", sources.catalog, sources.now);
  return record;
}

// Returns for how long complete records have had no chain of calls behind the claim.
Micros Dependencies::FollowSilence(ClaimKey key, const Sources& sources) {
  const Claim& claim = claims_.all().at(key);
  const auto is_new = [&](const CallGraph::Link& link) {
    return link.made > claim.last_seen() - kLongestChain;
  };
  const auto is_recorded = [&](ServiceId id) {
    const std::span<const HostId> hosts = sources.catalog.HostsOf(id);
    return !hosts.empty() && sources.catalog.WhyUnvouched(id).empty() &&
           sources.identities.DoubtOf(id, sources.now) == nullptr &&
           std::ranges::all_of(hosts, [&](HostId host) { return calls_.IsRecorded(host); });
  };
  const CallGraph::Chain chain = calls_.ChainOf(FromOf(key), ToOf(key), is_new, is_recorded);
  const Micros last_seen = chain == CallGraph::Chain::kMade ? sources.now : claim.last_seen();
  // Its proof took hundreds of calls, so no chance explains as long a silence.
  const Micros long_silence = std::clamp(claim.proof_took(), kLongestChain, kHour);
  const bool stopped = chain != CallGraph::Chain::kMade && claim.silent_for() > long_silence;
  const bool named =
      !sources.identities.HasStranger(ToOf(key)) && sources.catalog.WhyUnvouched(ToOf(key)).empty();
  claims_.Review(key, last_seen, claim.doubted() || stopped, sources.now);
  const bool recorded = chain == CallGraph::Chain::kNone && named;
  return claims_.AddSilence(key, sources.now, recorded ? kLongestBetweenReviews : 0);
}

// Whether trials have just been made at every step of some chain. A host that rests, or is paused, makes
// none. Nor is any asked for where the followed requests have no way to test, so there the calls are enough.
bool Dependencies::MayBeRetested(ClaimKey key, const Sources& sources) const {
  const Micros lately = sources.now - kLongestChain;
  const auto service = services_.find(FromOf(key));
  const bool has_no_way = service != services_.end() && service->second.dependent.followed() > lately &&
                          !service->second.dependent.steps().HasWays(ToOf(key), sources.now);
  const auto is_tried = [&](const CallGraph::Link& link) {
    return std::max({link.tried, link.uncounted, has_no_way ? link.made : 0}) > lately;
  };
  return calls_.ChainOf(FromOf(key), ToOf(key), is_tried, [](ServiceId) { return true; }) ==
         CallGraph::Chain::kMade;
}

void Dependencies::ReviewClaims(const Sources& sources, std::vector<pb::TestRecord>& records) {
  const Catalog& catalog = sources.catalog;
  const Micros elapsed =
      std::clamp<Micros>(sources.now - reviewed_.value_or(sources.now), 0, kLongestBetweenReviews);
  for (const auto& [key, claim] : claims_.all()) {
    if (claim.has_removal()) continue;
    if (sources.heirs.IsRenamed(FromOf(key)) || sources.heirs.IsRenamed(ToOf(key))) {
      Remove(key, RemovalOn(kRetired, key, claim.last_seen(), sources), records);
    } else if (catalog.service(FromOf(key)).retired() || catalog.service(ToOf(key)).retired()) {
      claims_.Review(key, claim.last_seen(), true, sources.now);
      if (sources.now - claim.last_seen() >= kDay)
        Remove(key, RemovalOn(kRetired, key, claim.last_seen(), sources), records);
    } else if (FollowSilence(key, sources) >= kSilenceToRemove) {
      Remove(key, SilenceRecord(key, claim.silent_for(), catalog, LowestThreshold(false_rate_), sources.now),
             records);
    } else if (claim.doubted() && HasNoAnswers(FromOf(key), sources)) {
      Remove(key, RemovalOn(kWithdrawn, key, claim.doubted_at(), sources), records);
    } else if (claim.doubted() && MayBeRetested(key, sources)) {
      claims_.AddRetestTime(key, elapsed);
      if (HasFailed(claim, services_[FromOf(key)].dependent.RetestOf(ToOf(key))))
        Remove(key, RemovalOn(kUnconfirmed, key, claim.doubted_at(), sources), records);
    }
  }
}

absl::btree_set<ServiceId> Dependencies::TakeChanged() {
  claims_.TakeReopenedOrSettled();
  absl::btree_set<ServiceId> services = std::exchange(newly_traced_, {});
  for (const ClaimKey key : claims_.TakeChanged()) {
    unsaved_.insert(key);
    services.insert(FromOf(key));
  }
  return services;
}

void Dependencies::Store(pb::MapperState::Depends& state) const {
  state.set_last_span(last_span_);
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
  last_span_ = std::max<SpanId>(last_span_, state.last_span());
  opened_ += (state.tests_opened() + sharers - 1) / sharers;
  for (const Claim& claim : state.claims()) {
    if (shard_.Has(FromOf(claim.key()))) claims_.Load(claim);
  }
  for (const pb::MapperState::Depends::Tests& tests : state.tests()) {
    if (shard_.Has(tests.service())) services_[tests.service()].dependent.Load(tests.saved());
  }
  claims_lack_tests_ = true;
}

}  // namespace ripplemap
