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

bool IsNews(const Gain& gain, const Gain& published) {
  const double width = published.high - published.low;
  return gain.high - gain.low < kNarrower * width || gain.estimate < published.low ||
         gain.estimate > published.high;
}

}  // namespace

void Dependent::SetCandidates(const std::vector<Candidate>& candidates) {
  std::map<ServiceId, Pair> pairs;
  for (const auto& [service, via, steps] : candidates) {
    if (service == id_) continue;
    Pair& pair = pairs[service];
    pair.routes.try_emplace(via);
    pair.routes.try_emplace(kNoService);
    pair.through_outsider |= via == kNoService;
  }
  for (auto& [service, old] : pairs_) {
    if (!old.study && !pairs.contains(service)) continue;
    Pair& pair = pairs[service];
    pair.study = std::move(old.study);
    for (auto& [via, route] : old.routes) {
      if (pair.study || pair.routes.contains(via)) pair.routes[via] = std::move(route);
    }
  }
  pairs_ = std::move(pairs);
}

bool Dependent::NeedsWholeLatencies(const Pair& pair) const {
  const auto is_untimed = [&](const auto& route) { return !streams_.contains(route.first); };
  return untimed_pools_ || pair.through_outsider ||
         (untimed_calls_ && std::ranges::any_of(pair.routes, is_untimed));
}

void Dependent::Add(const SlotSums& sums, const PulseBoard& board) {
  untimed_calls_ |= sums.untimed_calls;
  untimed_pools_ |= sums.untimed_pools;
  // Where injectors have counted the requests, they have done so as for the other services.
  const double logged = board.TrialsOf(id_).requests;
  const double requests = logged > 0 ? logged : sums.requests;
  steps_.CountRequests(requests);
  std::map<ServiceId, StreamView> views;
  for (const CallStream& stream : sums.streams)
    views.try_emplace(stream.callee, stream, streams_[stream.callee]);
  for (auto& [service, pair] : pairs_) {
    const PulseTrials& trials = board.TrialsOf(service);
    if (trials.odds == 0) continue;
    const bool untimed = NeedsWholeLatencies(pair);
    if (pair.study)
      pair.study->meter.AddSpan(requests, sums.timed / std::max(sums.requests, 1.0), trials, untimed);
    for (auto& [via, route] : pair.routes) {
      const auto view = views.find(via);
      if (view == views.end()) continue;
      if (route.tester) route.tester->Add(view->second, trials);
      if (pair.study) pair.study->meter.AddStream(via, via == service, view->second, trials);
      if (via != kNoService || untimed) route.lead.Add(view->second.stream(), &SlotSum::score, trials);
    }
    if (!pair.study) continue;
    pair.study->missed_requests |= sums.uncounted_requests;
    for (const auto& [callee, view] : views)
      pair.study->doubts.Add(view.stream(), !pair.study->proof && pair.routes.contains(callee), trials);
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

std::optional<Dependent::Finding> Dependent::Conclude(ServiceId service, Pair& pair, Micros now,
                                                      const Rules& rules) const {
  Study& study = *pair.study;
  const Gain old = study.published.value_or(Gain{});
  Finding finding{.opened = study.opened};
  if (study.proof) {
    if (now - study.measured < (now - study.opened) / 8) return std::nullopt;
    study.measured = now;
    finding.gain = study.meter.Measure();
    if (!finding.gain || !IsNews(*finding.gain, old)) return std::nullopt;
  } else {
    double highest = steps_.Statistic(service);
    for (const auto& [via, route] : pair.routes) {
      if (route.tester) highest = std::max(highest, route.tester->Statistic());
    }
    std::optional<pb::TestRecord> proof = Prove(service, pair, rules);
    if (!proof) {
      // A new test must bound the gain below this, to remove the edge.
      const double bar = std::max(old.low, old.estimate / 4);
      finding.record.set_threshold(rules.to_remove);
      const bool gone = study.published && highest <= 0 && !study.missed_requests &&
                        study.meter.SawNearlyAll() &&
                        study.meter.StoreGainBelow(bar, rules.to_remove, finding.record);
      return gone ? std::optional(std::move(finding)) : std::nullopt;
    }
    finding.gain = study.meter.Measure();
    if (!finding.gain) return std::nullopt;
    study.proof = std::move(proof);
    study.proved = now;
    for (auto& [via, route] : pair.routes) route.tester.reset();
  }
  study.published = finding.gain;
  finding.proved = study.proved;
  finding.record = *study.proof;
  return finding;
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
      *pair.study = {.opened = now, .published = pair.study->published};
      steps_.Restart(service);
    } else if (std::optional<Finding> finding = Conclude(service, pair, now, rules)) {
      finding->dependency = service;
      if (!finding->gain) Forget(service);
      findings.list.push_back(*std::move(finding));
    }
  }
  findings.opened = steps_.Review(now, 2 * rules.retest_after);
  for (auto& [service, pair] : pairs_)
    findings.opened += FollowLeads(pair, steps_.Statistic(service) > 0, now, room);
  return findings;
}

void Dependent::Reopen(ServiceId dependency, const Gain& published, Micros now) {
  Pair& pair = pairs_[dependency];
  pair.routes.try_emplace(kNoService);
  if (!pair.study) pair.study = std::make_unique<Study>(Study{.opened = now});
  pair.study->published = published;
}

void Dependent::Forget(ServiceId dependency) {
  steps_.Restart(dependency);
  const auto found = pairs_.find(dependency);
  if (found == pairs_.end()) return;
  found->second.study.reset();
  for (auto& [via, route] : found->second.routes) route = {};
}

}  // namespace ripplemap
