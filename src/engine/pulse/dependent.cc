#include "engine/pulse/dependent.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

// Strengths of a lead.
constexpr double kOpenAt = 2;
constexpr double kCloseAt = 1;
constexpr size_t kMostOpenTests = 32;
constexpr double kLostAt = -4;  // of the statistic
constexpr double kPromisingAt = 5;
constexpr Micros kScreenHalfLife = 12 * kHour;
constexpr float kLateMemory = 0.8;       // for each slot
constexpr float kFadeOfLargest = 0.998;  // for each span
// A test goes on measuring the gain after its proof, and is stored again when the interval is this much
// narrower.
constexpr double kNarrower = 0.75;

}  // namespace

void Dependent::Add(const SlotSums& sums, const PulseBoard& board) {
  screen_.Add(sums, board);
  Latencies latencies{.sums = sums, .largest_excess = largest_excess_};
  for (size_t slot = 2; slot < sums.slots.size(); ++slot) {
    usual_late_ += (1 - kLateMemory) * (sums.slots[slot - 2].late - usual_late_);
    latencies.usual_late[slot] = usual_late_;
  }
  for (auto& [dependency, test] : tests_) test.tester.Add(latencies, board.TrialsOf(dependency));
  largest_excess_ *= kFadeOfLargest;
  for (const SlotSum& sum : sums.slots)
    largest_excess_ = std::max(largest_excess_, std::abs(sum.earlier_excess + sum.arrived_excess));
}

uint32_t Dependent::FollowLeads(Micros now) {
  if (std::abs(now - faded_) >= kScreenHalfLife) {
    screen_.Fade();
    faded_ = now;
  }
  const std::span<const Screen::Lead> leads = screen_.leads();
  size_t open = 0;
  std::erase_if(tests_, [&](const auto& entry) {
    const auto& [dependency, test] = entry;
    if (test.published) return false;
    const double statistic = test.tester.Statistic();
    if (statistic >= kPromisingAt) return false;
    if (statistic < kLostAt) screen_.Forget(dependency);
    const bool closed = leads[dependency].strength() < kCloseAt;
    open += closed ? 0 : 1;
    return closed;
  });
  std::vector<ServiceId> best;
  for (const auto& [id, via, steps] : candidates_) {
    if (LeadOf(id).strength() >= kOpenAt && id != id_ && !tests_.contains(id) &&
        std::ranges::count(best, id) == 0)
      best.push_back(id);
  }
  std::ranges::stable_sort(best, std::greater(), [&](ServiceId id) { return leads[id].strength(); });
  best.resize(std::min(best.size(), kMostOpenTests - std::min(open, kMostOpenTests)));
  for (const ServiceId id : best) tests_.emplace(id, Test{.tester = DependsTester(leads[id]), .opened = now});
  return static_cast<uint32_t>(best.size());
}

Screen::Lead Dependent::LeadOf(ServiceId service) const {
  return service < screen_.leads().size() ? screen_.leads()[service] : Screen::Lead{};
}

std::optional<Dependent::Finding> Dependent::Conclude(Test& test, Micros now, const Rules& rules) {
  DependsTester& tester = test.tester;
  const Gain old = test.published.value_or(Gain{});
  // A new test must bound the gain below this, to remove the edge.
  const double bar = std::max(old.low, old.estimate / 4);
  Finding finding{.opened = test.opened};
  if (tester.settled()) {
    if (now - test.measured < (now - test.opened) / 8) return std::nullopt;
    test.measured = now;
    finding.gain = tester.MeasureGain();
    if (!finding.gain || finding.gain->high - finding.gain->low >= kNarrower * (old.high - old.low))
      return std::nullopt;
  } else if (const double statistic = tester.Statistic();
             statistic >= rules.to_prove && tester.RulesOutMovedArrivals(rules.to_prove)) {
    finding.gain = tester.MeasureGain();
    if (!finding.gain) return std::nullopt;
    tester.Settle();
    test.threshold = rules.to_prove;
    test.proved = now;
  } else if (test.published && statistic <= 0 && tester.SawNearlyAll() &&
             tester.EvidenceOfGainBelow(bar) >= rules.to_remove) {
    finding.record.set_threshold(rules.to_remove);
    tester.StoreGainBelow(bar, finding.record);
    return finding;
  } else {
    return std::nullopt;
  }
  test.published = finding.gain;
  finding.proved = test.proved;
  finding.record.set_threshold(test.threshold);
  tester.StoreProof(test.threshold, finding.record);
  return finding;
}

Dependent::Findings Dependent::Review(Micros now, const Rules& rules) {
  Findings findings;
  for (auto& [dependency, test] : tests_) {
    if (test.tester.settled() && now - test.proved >= rules.retest_after) {
      test = {.tester = DependsTester(LeadOf(dependency)), .opened = now, .published = test.published};
      ++findings.opened;
    } else if (std::optional<Finding> finding = Conclude(test, now, rules)) {
      finding->dependency = dependency;
      findings.list.push_back(*std::move(finding));
    }
  }
  for (const Finding& finding : findings.list) {
    if (!finding.gain) Forget(finding.dependency);
  }
  findings.opened += FollowLeads(now);
  return findings;
}

void Dependent::Reopen(ServiceId dependency, const Gain& published, Micros now) {
  const Test retest{.tester = DependsTester(LeadOf(dependency)), .opened = now};
  tests_.try_emplace(dependency, retest).first->second.published = published;
}

void Dependent::Forget(ServiceId dependency) {
  tests_.erase(dependency);
  if (dependency < screen_.leads().size()) screen_.Forget(dependency);
}

}  // namespace ripplemap
