#include "engine/depends/steps.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/catalog/asked_tests.h"
#include "engine/span/claim_key.h"
#include "engine/stats/bets.h"
#include "engine/stats/held_replies.h"

namespace ripplemap {
namespace {

constexpr size_t kMostChains = 64;  // from one origin
constexpr Micros kHalfLifeOfCounts = kHour;

// Real runtimes' links join up to one call in 20 to the wrong request.
constexpr float kLeastShareTraced = 0.08;  // of the calls at the top step
constexpr float kFewestTraced = 10;
constexpr float kMemoryOfWay = 0.99;
constexpr float kMostShareLinked = 0.01;

}  // namespace

void Steps::Step::Add(const pb::Tally& more, SpanId span) {
  if (more.cells().empty()) return;
  tried = SpanStart(span);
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

bool Steps::Chain::HasBets() const { return std::ranges::any_of(steps, &Step::HasBets); }

void Steps::Add(const pb::Evidence& evidence, SpanId span) {
  Origin& origin =
      origins_.try_emplace(ToOf(evidence.claim()), Origin{.found = SpanStart(span)}).first->second;
  const pb::Evidence::Links& links = evidence.links();
  origin.calls += static_cast<float>(links.calls());
  origin.waits.Add(links);
  if (SpanStart(span) >= origin.found) origin.new_waits.Add(links);
  for (int i = 1; i < std::min<int>(links.hindered_size(), kObstaclesOfCall); ++i)
    origin.hindered[i] += static_cast<float>(links.hindered(i));
  if (const float ways = static_cast<float>(links.linked()) + static_cast<float>(links.refuted()); ways > 0)
    origin.passing =
        std::lerp(static_cast<float>(links.linked()) / ways, origin.passing, std::pow(kMemoryOfWay, ways));
  if (origin.settled) return;
  Through through;
  for (const pb::Evidence::Step& step : evidence.steps()) through.push_back(step.service());
  if (origin.chains.size() >= kMostChains && !through.empty() && !origin.chains.contains(through)) return;
  Chain& chain = origin.chains[through];
  if (chain.prompt < kPromptToOpen && !chain.HasBets()) chain.began = SpanStart(span);
  const bool had_bets = chain.HasBets();
  chain.steps.resize(through.size() + 1);
  chain.steps[0].Add(evidence.tally(), span);
  for (int i = 0; i < evidence.steps_size(); ++i) chain.steps[i + 1].Add(evidence.steps(i).tally(), span);
  chain.linked += static_cast<float>(links.linked());
  chain.prompt += links.prompt();
  opened_ += chain.HasBets() && !had_bets ? 1 : 0;
}

uint32_t Steps::Review(Micros now, Micros life) {
  const float kept = std::abs(now - faded_) >= kHalfLifeOfCounts ? 0.5 : 1;
  if (kept < 1) faded_ = now;
  for (auto& [id, origin] : origins_) {
    origin.calls *= kept;
    origin.waits.Fade(kept);
    origin.new_waits.Fade(kept);
    for (float& count : origin.hindered) count *= kept;
    for (auto& [through, chain] : origin.chains) {
      chain.linked *= kept;
      if (std::abs(now - chain.began) > (chain.Weakest().statistic < kLostAt ? kYouthOfTest : life))
        chain.BeginAgain(now);
    }
    std::erase_if(origin.chains, [&](const auto& entry) {
      const Chain& chain = entry.second;
      return kept < 1 && chain.linked < 1 && chain.prompt == 0 && !chain.HasBets();
    });
  }
  std::erase_if(origins_, [now](const auto& entry) {
    const Origin& origin = entry.second;
    return origin.chains.empty() && !origin.settled && origin.calls < 1 &&
           now - origin.found > kLifeOfAskedTest;
  });
  return std::exchange(opened_, 0);
}

void Steps::Settle(ServiceId origin) {
  origins_[origin].chains.clear();
  origins_[origin].settled = true;
}

void Steps::Restart(ServiceId origin) { origins_.erase(origin); }

const Steps::Origin& Steps::Find(ServiceId origin) const {
  static const Origin none;
  const auto found = origins_.find(origin);
  return found == origins_.end() ? none : found->second;
}

std::vector<ServiceId> Steps::Origins() const {
  std::vector<ServiceId> ids;
  for (const auto& [id, origin] : origins_) {
    if (!origin.chains.empty()) ids.push_back(id);
  }
  return ids;
}

bool Steps::IsAhead(ServiceId origin) const {
  return std::ranges::any_of(Find(origin).chains,
                             [](const auto& entry) { return entry.second.steps[0].statistic > 0; });
}

bool Steps::HasWays(ServiceId origin, Micros now) const {
  return std::ranges::any_of(Find(origin).chains,
                             [&](const auto& entry) { return !entry.second.IsRare(now); });
}

std::optional<Steps::Proof> Steps::Prove(ServiceId origin, double threshold) const {
  for (const auto& [through, chain] : Find(origin).chains) {
    if (chain.Weakest().statistic < threshold) continue;
    Proof proof{.through = through};
    proof.record.set_threshold(threshold);
    for (const Step& step : chain.steps) (*proof.record.add_parts() = step.Stored()).set_threshold(threshold);
    return proof;
  }
  return std::nullopt;
}

std::optional<pb::TestRecord::Part> Steps::Nearest(ServiceId origin) const {
  const Step* best = nullptr;
  for (const auto& [through, chain] : Find(origin).chains) {
    if (chain.HasBets() && (best == nullptr || chain.Weakest().statistic > best->statistic))
      best = &chain.Weakest();
  }
  return best == nullptr ? std::nullopt : std::optional(best->Stored());
}

std::optional<Steps::Trace> Steps::TraceOf(ServiceId id, const Origin& origin) const {
  float linked = 0;
  for (const auto& [through, chain] : origin.chains) {
    linked += chain.linked;
    const float calls = Find(through.empty() ? id : through.back()).calls;
    if (chain.linked >= std::max(kFewestTraced, kLeastShareTraced * calls) &&
        origin.passing >= kLeastShareTraced && chain.Weakest().statistic >= kLostAt)
      return Trace{.origin = id, .through = through};
  }
  if (!origin.waits.MostWaiting() || linked > kMostShareLinked * origin.calls) return std::nullopt;
  return Trace{.origin = id, .ignored = true};
}

std::vector<Steps::Trace> Steps::Traces() const {
  std::vector<Trace> traces;
  for (const auto& [id, origin] : origins_) {
    if (origin.settled) continue;
    if (std::optional<Trace> trace = TraceOf(id, origin)) traces.push_back(*std::move(trace));
  }
  return traces;
}

}  // namespace ripplemap
