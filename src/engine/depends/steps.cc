#include "engine/depends/steps.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/span/claim_key.h"
#include "engine/stats/bets.h"
#include "engine/stats/held_replies.h"

namespace ripplemap {
namespace {

constexpr double kPromisingAt = 6;
constexpr double kLostAt = -6;
constexpr size_t kMostChains = 64;  // from one origin
constexpr size_t kMostUncountedSpans = 10 * kMinute / kSpanLength;

}  // namespace

void Steps::Step::Add(const pb::Tally& more) {
  tally.Add(more);
  statistic = RippleStatistic(tally);
  if (!MarksAgree(tally)) statistic = std::min(statistic, 1.0);
}

pb::TestRecord::Part Steps::Step::Stored() const {
  pb::TestRecord::Part part;
  tally.Store(*part.mutable_tally());
  part.set_statistic(StatisticOf(part));
  return part;
}

const Steps::Step& Steps::Chain::Weakest() const {
  return *std::ranges::min_element(steps, {}, &Step::statistic);
}

void Steps::Add(const pb::Evidence& evidence, SpanId span) {
  const auto [entry, is_first] = origins_.try_emplace(ToOf(evidence.claim()));
  Origin& origin = entry->second;
  // The first bets stand for calls from before the requests were counted.
  origin.uncounted[span] += is_first ? 0 : evidence.requests();
  if (origin.uncounted.size() > kMostUncountedSpans) origin.uncounted.erase(origin.uncounted.begin());
  Through through;
  for (const pb::Evidence::Step& step : evidence.steps()) through.push_back(step.service());
  if (through.empty()) {
    origin.shares += evidence.calls_per_request();
    ++origin.reports;
  } else if (origin.chains.size() >= kMostChains && !origin.chains.contains(through)) {
    return;
  }
  Chain& chain = origin.chains[through];
  opened_ += chain.steps.empty() ? 1 : 0;
  chain.steps.resize(through.size() + 1);
  chain.steps[0].Add(evidence.tally());
  for (int i = 0; i < evidence.steps_size(); ++i) chain.steps[i + 1].Add(evidence.steps(i).tally());
  pb::ChainTraces& traces = chain.traces;
  traces.set_prompt(traces.prompt() + evidence.traces().prompt());
  traces.set_clear(traces.clear() + evidence.traces().clear());
  traces.set_clear_and_prompt(traces.clear_and_prompt() + evidence.traces().clear_and_prompt());
}

void Steps::CountRequests(SpanId span, double requests) {
  for (auto& [id, origin] : origins_) {
    const auto found = origin.uncounted.find(span);
    if (found != origin.uncounted.end()) origin.calls += found->second;
    if (found != origin.uncounted.end() || origin.requests > 0) origin.requests += requests;
    origin.uncounted.erase(origin.uncounted.begin(), origin.uncounted.upper_bound(span));
  }
}

uint32_t Steps::Review(Micros now, Micros life) {
  for (auto& [id, origin] : origins_) {
    std::erase_if(origin.chains, [&](const auto& entry) {
      return entry.second.Weakest().statistic < kLostAt ||
             std::abs(now - entry.second.promising_since.value_or(now)) > life;
    });
    for (auto& [through, chain] : origin.chains) {
      if (!chain.promising_since && chain.steps[0].statistic >= kPromisingAt) chain.promising_since = now;
    }
  }
  std::erase_if(origins_, [](const auto& entry) { return entry.second.chains.empty(); });
  return std::exchange(opened_, 0);
}

const Steps::Origin& Steps::Find(ServiceId origin) const {
  static const Origin none;
  const auto found = origins_.find(origin);
  return found == origins_.end() ? none : found->second;
}

bool Steps::IsAhead(ServiceId origin) const {
  return std::ranges::any_of(Find(origin).chains,
                             [](const auto& entry) { return entry.second.steps[0].statistic > 0; });
}

std::optional<Steps::Proof> Steps::Prove(ServiceId origin, double threshold) const {
  for (const auto& [through, chain] : Find(origin).chains) {
    if (chain.Weakest().statistic < threshold || !(through.empty() || RequestsAreKnown(chain.traces)))
      continue;
    Proof proof{.through = through};
    proof.record.set_threshold(threshold);
    if (!through.empty()) *proof.record.mutable_traces() = chain.traces;
    for (const Step& step : chain.steps) (*proof.record.add_parts() = step.Stored()).set_threshold(threshold);
    return proof;
  }
  return std::nullopt;
}

std::optional<pb::TestRecord::Part> Steps::Nearest(ServiceId origin) const {
  const auto& chains = Find(origin).chains;
  const auto best = std::ranges::max_element(
      chains, {}, [](const auto& entry) { return entry.second.Weakest().statistic; });
  return best == chains.end() ? std::nullopt : std::optional(best->second.Weakest().Stored());
}

std::optional<double> Steps::CriticalShare(ServiceId callee) const {
  const Origin& origin = Find(callee);
  return origin.reports == 0 ? std::nullopt : std::optional<double>(origin.shares / origin.reports);
}

std::optional<double> Steps::Gain(ServiceId origin) const {
  const Origin& found = Find(origin);
  const auto is_promising = [](const auto& entry) { return entry.second.steps[0].statistic >= kPromisingAt; };
  if (found.requests <= 0 || std::ranges::none_of(found.chains, is_promising)) return std::nullopt;
  return found.calls / found.requests;
}

}  // namespace ripplemap
