#include "engine/pulse/dependent.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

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
  // A quick proof has counted few requests, and a lower end of 0 hides how far the upper one has come down
  // since.
  const bool tighter =
      published.high - gain.high > std::max(gain.high - gain.estimate, kGainSlack / 2 * more + kSlightGain);
  return tighter || gain.queued != published.queued ||
         gain.high - gain.low < kNarrower * width - kSlightGain ||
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
    pair.routes.insert({via, kNoService});
    pair.ways = ways;
  }
  for (auto& [service, old] : pairs_) {
    if (!old.study && !pairs.contains(service)) continue;
    Pair& pair = pairs[service];
    pair.study = std::move(old.study);
    // A new route may pass on what the others didn't.
    if (pair.routes.size() <= old.routes.size()) pair.bound = std::move(old.bound);
    if (pair.study) pair.routes.insert(old.routes.begin(), old.routes.end());
  }
  pairs_ = Pairs(boost::container::ordered_unique_range, std::move_iterator(pairs.begin()),
                 std::move_iterator(pairs.end()));
}

void Dependent::Add(SpanId span, const SlotSums& sums, const PulseBoard& board) {
  steps_.CountRequests(span, sums.requests);
  std::map<ServiceId, StreamView> views;
  for (const CallStream& stream : sums.streams)
    views.try_emplace(stream.callee, stream, streams_[stream.callee]);
  for (auto& [service, pair] : pairs_) {
    const PulseTrials& trials = board.TrialsOf(service);
    if (trials.odds == 0 && !pair.study) continue;
    const auto is_route = [&routes = pair.routes](ServiceId via) { return routes.contains(via); };
    const PairSpan of_pair{.dependency = service,
                           .at_d = trials,
                           .at_a = sums,
                           .logged_at_a = board.TrialsOf(id_).requests,
                           .views = views,
                           .is_route = is_route,
                           .ways = pair.ways};
    if (pair.study) pair.study->meter.Add(of_pair);
    if (trials.odds != 0) pair.bound.Add(of_pair);
  }
}

std::optional<Dependent::Finding> Dependent::Measure(Study& study, const Steps::Proof& proof) {
  Finding finding{
      .through = proof.through, .record = proof.record, .opened = study.opened, .proved = study.proved};
  finding.gain = study.meter.Measure(study.published.value_or(Gain()).estimate, finding.record);
  return finding.gain ? std::optional(std::move(finding)) : std::nullopt;
}

std::optional<Dependent::Finding> Dependent::FollowGain(Study& study, Micros now) {
  const std::optional<Steps::Proof>& proof = study.proof ? study.proof : study.old_proof;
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
  std::optional<Steps::Proof> proof = steps_.Prove(service, rules.to_prove);
  if (!proof) {
    Finding removal{.opened = study.retested};
    removal.record.set_threshold(rules.to_remove);
    const double bar = std::min(kLargestRemovedGain, kLargestRemovedShare * study.proved_gain);
    const bool gone = study.published && !steps_.IsAhead(service) &&
                      now - study.retested >= kShortestRemoval &&
                      study.meter.StoreGainBelow(bar, rules.to_remove,
                                                 now - study.retested >= rules.retest_after, removal.record);
    return gone ? std::optional(std::move(removal)) : FollowGain(study, now);
  }
  std::optional<Finding> finding = Measure(study, *proof);
  if (!finding) return std::nullopt;
  study.proof = std::move(proof);
  study.old_proof.reset();
  study.proved_gain = 0;
  finding->opened = study.opened = std::max(study.opened, study.retested);
  finding->proved = study.proved = now;
  return finding;
}

void Dependent::Study::Publish(const Gain& gain) {
  published = gain;
  proved_gain = std::max(proved_gain, gain.estimate);
}

void Dependent::Study::BeginRetest(Micros now) {
  old_proof = std::exchange(proof, std::nullopt);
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
  for (auto& [service, pair] : pairs_) {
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
  for (auto& [service, pair] : pairs_) {
    const bool ahead = steps_.IsAhead(service);
    if (ahead && !pair.study) pair.study = std::make_unique<Study>(Study{.opened = now});
    if (!ahead && pair.study && !pair.study->published) pair.study.reset();
  }
  ReviewBounds(now, rules);
  return findings;
}

void Dependent::Reopen(ServiceId dependency, const Gain& published, Micros now) {
  Pair& pair = pairs_[dependency];
  pair.routes.insert(kNoService);
  if (!pair.study) pair.study = std::make_unique<Study>(Study{.opened = now, .retested = now});
  pair.study->Publish(published);
}

std::vector<std::pair<ServiceId, Dependent::Need>> Dependent::Needs() const {
  std::vector<std::pair<ServiceId, Need>> needs;
  for (const auto& [service, pair] : pairs_) {
    if (pair.study && !pair.study->proof) {
      needs.emplace_back(service, Need::kVerdict);
    } else if (pair.study ? !IsNarrow(pair.study->published.value()) || pair.study->meter.IsBlank()
                          : !pair.bound.is_settled()) {
      needs.emplace_back(service, Need::kSearch);
    } else if (pair.study) {
      needs.emplace_back(service, Need::kCheck);
    }
  }
  return needs;
}

std::vector<std::pair<ServiceId, double>> Dependent::Bounds() const {
  std::vector<std::pair<ServiceId, double>> bounds;
  for (const auto& [service, pair] : pairs_) {
    if (pair.bound.high()) bounds.emplace_back(service, *pair.bound.high());
  }
  return bounds;
}

std::vector<ServiceId> Dependent::Settled() const {
  std::vector<ServiceId> settled;
  for (const auto& [service, pair] : pairs_) {
    if (pair.study && pair.study->proof && pair.routes.contains(service)) settled.push_back(service);
  }
  return settled;
}

void Dependent::SetCutOff(ServiceId dependency, bool cut_off) {
  const auto found = pairs_.find(dependency);
  if (found != pairs_.end() && found->second.study) found->second.study->meter.SetCutOff(cut_off);
}

void Dependent::Forget(ServiceId dependency) {
  steps_.Restart(dependency);
  const auto found = pairs_.find(dependency);
  if (found == pairs_.end()) return;
  found->second.study.reset();
  found->second.bound = {};
}

}  // namespace ripplemap
