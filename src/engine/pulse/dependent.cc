#include "engine/pulse/dependent.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

// Strengths of a lead.
constexpr double kOpenAt = 2;
constexpr double kCloseAt = 0.5;
constexpr size_t kMostOpenTests = 128;
constexpr double kLostAt = -4;  // of the statistic
constexpr double kPromisingAt = 5;
constexpr Micros kScreenHalfLife = 12 * kHour;
// A study goes on measuring the gain after its proof, and is stored again when the interval is this much
// narrower.
constexpr double kNarrower = 0.8;
constexpr double kSlightGain = 0.005;
// A retest removes an edge once it has lasted this long, and bounds the gain below both of the others.
constexpr Micros kShortestRemoval = kHour;
constexpr double kLargestRemovedGain = 0.1;
constexpr double kLargestRemovedShare = 0.25;  // of what it was
constexpr size_t kMostBoundsMeasured = 32;

bool IsNarrow(const Gain& gain) { return gain.high - gain.low < gain.estimate / 2; }

bool IsNews(const Gain& gain, const Gain& published) {
  const double width = published.high - published.low;
  const auto [less, more] = std::minmax(gain.estimate, published.estimate);
  return gain.high - gain.low < kNarrower * width - kSlightGain ||
         gain.low > published.low + kGainSlack * more || gain.estimate < published.low ||
         gain.estimate > published.high || kNarrower * gain.high > published.high ||
         less < kNarrower * more - kSlightGain;
}

}  // namespace

void Dependent::SetCandidates(const std::vector<Candidate>& candidates) {
  std::map<ServiceId, Pair> pairs;
  for (const auto& [service, via, steps, ways] : candidates) {
    if (service == id_) continue;
    Pair& pair = pairs[service];
    pair.routes.try_emplace(via);
    pair.routes.try_emplace(kNoService);
    pair.ways = ways;
    pair.through_outsider |= via == kNoService;
  }
  for (auto& [service, old] : pairs_) {
    if (!old.study && !pairs.contains(service)) continue;
    Pair& pair = pairs[service];
    pair.study = std::move(old.study);
    // A new route may pass on what the others didn't.
    if (pair.routes.size() <= old.routes.size()) pair.bound = std::move(old.bound);
    for (auto& [via, route] : old.routes) {
      if (pair.study || pair.routes.contains(via)) pair.routes[via] = std::move(route);
    }
  }
  pairs_ = Pairs(boost::container::ordered_unique_range, std::move_iterator(pairs.begin()),
                 std::move_iterator(pairs.end()));
}

void Dependent::Add(const SlotSums& sums, const PulseBoard& board) {
  steps_.CountRequests(sums.requests);
  std::map<ServiceId, StreamView> views;
  for (const CallStream& stream : sums.streams)
    views.try_emplace(stream.callee, stream, streams_[stream.callee]);
  for (auto& [service, pair] : pairs_) {
    const PulseTrials& trials = board.TrialsOf(service);
    if (trials.odds == 0) continue;
    const auto is_route = [&routes = pair.routes](ServiceId via) { return routes.contains(via); };
    const PairSpan span{.dependency = service,
                        .at_d = trials,
                        .at_a = sums,
                        .logged_at_a = board.TrialsOf(id_).requests,
                        .views = views,
                        .is_route = is_route,
                        .ways = pair.ways};
    if (pair.study) pair.study->meter.Add(span);
    pair.bound.Add(span);
    if (const auto view = views.find(service); view != views.end() && is_route(service)) {
      Route& direct = pair.routes.at(service);
      if (direct.tester) direct.tester->Add(view->second, trials);
      direct.lead.Add(view->second, trials);
    }
    if (!pair.study) continue;
    for (const auto& [callee, view] : views)
      pair.study->doubts.Add(view.stream(), !pair.study->proof && callee == service, trials);
  }
}

uint32_t Dependent::FollowLeads(Pair& pair, bool tested, Micros now, size_t& room) {
  if (pair.study && pair.study->proof) return 0;
  uint32_t opened = 0;
  for (auto& [via, route] : pair.routes) {
    if (route.tester) {
      const double statistic = route.tester->Statistic();
      if (statistic < kLostAt) route.lead = {};
      if (statistic < kPromisingAt && route.lead.strength() < kCloseAt) route.tester.reset();
    } else if (route.lead.strength() >= kOpenAt && room > 0) {
      route.tester = std::make_unique<RouteTester>(route.lead);
      ++opened;
      --room;
    }
    tested |= route.tester != nullptr;
  }
  if (tested && !pair.study) pair.study = std::make_unique<Study>(Study{.opened = now});
  if (!tested && pair.study && !pair.study->published) pair.study.reset();
  return opened;
}

std::optional<Dependent::Finding> Dependent::Measure(Study& study, const pb::TestRecord& proof) {
  Finding finding{.record = proof, .opened = study.opened, .proved = study.proved};
  finding.gain = study.meter.Measure(study.published.value_or(Gain()).estimate, finding.record);
  return finding.gain ? std::optional(std::move(finding)) : std::nullopt;
}

std::optional<Dependent::Finding> Dependent::FollowGain(Study& study, Micros now) {
  const std::optional<pb::TestRecord>& proof = study.proof ? study.proof : study.old_proof;
  if (!study.published || !study.meter.Advance(now) || !proof) return std::nullopt;
  std::optional<Finding> finding = Measure(study, *proof);
  return finding && IsNews(*finding->gain, *study.published) ? finding : std::nullopt;
}

std::optional<Dependent::Finding> Dependent::Conclude(ServiceId service, Pair& pair, Micros now,
                                                      const Rules& rules) const {
  Study& study = *pair.study;
  if (const std::optional<double> share = steps_.CriticalShare(service)) study.meter.ExpectShare(*share);
  if (const std::optional<double> gain = steps_.Gain(service)) study.meter.ExpectGain(*gain);
  if (study.proof) return FollowGain(study, now);
  double highest = steps_.Statistic(service);
  for (const auto& [via, route] : pair.routes) {
    if (route.tester) highest = std::max(highest, route.tester->Statistic());
  }
  std::optional<pb::TestRecord> proof = Prove(service, pair, rules);
  if (!proof) {
    Finding removal{.opened = study.retested};
    removal.record.set_threshold(rules.to_remove);
    const double bar = std::min(kLargestRemovedGain, kLargestRemovedShare * study.proved_gain);
    const bool gone = study.published && highest <= 0 && now - study.retested >= kShortestRemoval &&
                      study.meter.StoreGainBelow(bar, rules.to_remove, removal.record);
    return gone ? std::optional(std::move(removal)) : FollowGain(study, now);
  }
  std::optional<Finding> finding = Measure(study, *proof);
  if (!finding) return std::nullopt;
  study.proof = std::move(proof);
  study.old_proof.reset();
  study.proved_gain = 0;
  finding->opened = study.opened = std::max(study.opened, study.retested);
  finding->proved = study.proved = now;
  for (auto& [via, route] : pair.routes) route.tester.reset();
  return finding;
}

void Dependent::Study::Publish(const Gain& gain) {
  published = gain;
  proved_gain = std::max(proved_gain, gain.estimate);
}

void Dependent::Study::BeginRetest(Micros now) {
  old_proof = std::exchange(proof, std::nullopt);
  doubts = {};
  retested = now;
  meter.BeginRetest();
}

// Those that have waited longest take the free places.
void Dependent::ReviewBounds(Micros now, const Rules& rules) {
  size_t room = kMostBoundsMeasured;
  std::vector<GainBound*> waiting;
  for (auto& [service, pair] : pairs_) {
    if (pair.study && pair.study->published) {
      pair.bound = {};
      continue;
    }
    pair.bound.Review(pair.ways, now);
    if (pair.bound.is_measured()) {
      room -= room > 0 ? 1 : 0;
    } else if (pair.bound.IsDue(now, rules.retest_after)) {
      waiting.insert(pair.routes.contains(service) ? waiting.begin() : waiting.end(), &pair.bound);
    }
  }
  std::ranges::stable_sort(waiting, {}, &GainBound::began);
  for (GainBound* bound : std::span(waiting).first(std::min(room, waiting.size()))) bound->Begin(now);
}

Dependent::Findings Dependent::Review(Micros now, const Rules& rules) {
  Findings findings;
  const bool fades = std::abs(now - faded_) >= kScreenHalfLife;
  if (fades) faded_ = now;
  size_t room = kMostOpenTests;
  for (auto& [service, pair] : pairs_) {
    for (auto& [via, route] : pair.routes) {
      if (fades) route.lead.Fade();
      room -= route.tester && room > 0 ? 1 : 0;
    }
    if (!pair.study) continue;
    if (pair.study->proof && now - pair.study->proved >= rules.retest_after) {
      pair.study->BeginRetest(now);
      steps_.Restart(service);
    } else if (std::optional<Finding> finding = Conclude(service, pair, now, rules)) {
      finding->dependency = service;
      finding->gain ? pair.study->Publish(*finding->gain) : Forget(service);
      findings.list.push_back(*std::move(finding));
    }
  }
  findings.opened = steps_.Review(now, 2 * rules.retest_after);
  for (auto& [service, pair] : pairs_)
    findings.opened += FollowLeads(pair, steps_.Statistic(service) > 0, now, room);
  ReviewBounds(now, rules);
  return findings;
}

void Dependent::Reopen(ServiceId dependency, const Gain& published, Micros now) {
  Pair& pair = pairs_[dependency];
  pair.routes.try_emplace(kNoService);
  if (!pair.study) pair.study = std::make_unique<Study>(Study{.opened = now, .retested = now});
  pair.study->Publish(published);
}

std::vector<std::pair<ServiceId, Dependent::Need>> Dependent::Needs() const {
  std::vector<std::pair<ServiceId, Need>> needs;
  for (const auto& [service, pair] : pairs_) {
    if (pair.study && !pair.study->proof) {
      needs.emplace_back(service, Need::kVerdict);
    } else if (pair.study ? !IsNarrow(pair.study->published.value()) : !pair.bound.is_settled()) {
      needs.emplace_back(service, Need::kSearch);
    }
  }
  return needs;
}

std::vector<std::pair<ServiceId, double>> Dependent::Bounds() const {
  std::vector<std::pair<ServiceId, double>> bounds;
  const auto is_promising = [](const auto& route) {
    return route.second.tester && route.second.tester->Statistic() >= kPromisingAt;
  };
  for (const auto& [service, pair] : pairs_) {
    if (pair.bound.high() && std::ranges::none_of(pair.routes, is_promising))
      bounds.emplace_back(service, *pair.bound.high());
  }
  return bounds;
}

const pb::TestRecord* Dependent::ProofOf(ServiceId dependency) const {
  const auto found = pairs_.find(dependency);
  const Study* study = found != pairs_.end() ? found->second.study.get() : nullptr;
  return study != nullptr && study->proof ? &*study->proof : nullptr;
}

void Dependent::Forget(ServiceId dependency) {
  steps_.Restart(dependency);
  const auto found = pairs_.find(dependency);
  if (found == pairs_.end()) return;
  found->second.study.reset();
  found->second.bound = {};
  for (auto& [via, route] : found->second.routes) route = {};
}

}  // namespace ripplemap
