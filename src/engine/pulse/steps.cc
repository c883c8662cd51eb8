#include "engine/pulse/steps.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

constexpr double kPromisingAt = 6;
constexpr double kLostAt = -6;

// A flaw in the traces could win the bet slowly, by sparing a few of the marks that should lose, or by
// leaving them uncounted.
bool MarksAgree(const Tally& tally) {
  constexpr double kFewestMarks = 3;
  constexpr double kShareCounted = 0.8;
  double won = 0;
  double lost = 0;
  double due = 0;  // marks that would have lost, by the count of the shams
  for (const Tally::Entry& entry : tally.entries()) {
    const auto count = static_cast<double>(entry.count);
    if (entry.marked() && entry.level() != 0) (entry.level() > 0 ? won : lost) += count;
    if (!entry.marked() && entry.level() < 0) due += count * entry.odds() / (1 - entry.odds());
  }
  return won >= std::max(kFewestMarks, kShareCounted * (due - lost) - std::sqrt(due)) &&
         lost <= std::min(due / 2, won);
}

void AddPart(const char* name, const Tally& tally, double threshold, pb::TestRecord& record) {
  pb::TestRecord::Part& part = *record.add_parts();
  part.set_name(name);
  part.set_threshold(threshold);
  tally.Store(*part.mutable_tally());
  part.set_statistic(StatisticOf(part));
}

}  // namespace

void Steps::Test::Add(const pb::Tally& more) {
  tally.Add(more);
  statistic = RippleStatistic(tally);
  if (!MarksAgree(tally)) statistic = std::min(statistic, 1.0);
}

void Steps::Add(const Bets& bets, const pb::Tally& tally) {
  // The first bets stand for calls from before the requests were counted.
  Step& step =
      steps_.try_emplace(bets.origin, Step{.calls = -bets.calls, .requests_before = requests_}).first->second;
  if (bets.on_tails) return step.tails.Add(tally);
  step.prompt.Add(tally);
  if (bets.via != bets.origin) step.traces[bets.via] += bets.traces;
  step.calls += bets.calls;
  if (bets.via != bets.origin) return;
  step.direct.Add(tally);
  step.shares += bets.critical_share;
  ++step.reports;
}

uint32_t Steps::Review(Micros now, Micros life) {
  std::erase_if(steps_, [&](const auto& entry) {
    return std::abs(now - entry.second.promising_since.value_or(now)) > life;
  });
  uint32_t opened = 0;
  for (auto& [origin, step] : steps_) {
    if (step.prompt.statistic < kLostAt)
      step = {.tails = step.tails, .requests_before = requests_, .promising_since = step.promising_since};
    opened += std::exchange(step.counted, true) ? 0 : 1;
    if (!step.promising_since &&
        std::max({step.prompt.statistic, step.direct.statistic, step.tails.statistic}) >= kPromisingAt)
      step.promising_since = now;
  }
  return opened;
}

double Steps::Statistic(ServiceId origin) const {
  const auto step = steps_.find(origin);
  return step == steps_.end() ? 0 : step->second.prompt.statistic;
}

bool Steps::Proves(ServiceId origin, double threshold, absl::FunctionRef<bool(ServiceId)> is_way) const {
  const auto step = steps_.find(origin);
  if (step == steps_.end() || step->second.prompt.statistic < threshold) return false;
  TraceCounts traces;
  for (const auto& [via, counts] : step->second.traces) {
    if (is_way(via)) traces += counts;
  }
  return step->second.direct.statistic >= threshold || (traces.StepsAreShown() && traces.RequestsAreKnown());
}

bool Steps::IsShown(ServiceId callee, double threshold) const {
  const auto step = steps_.find(callee);
  return step != steps_.end() &&
         std::max(step->second.direct.statistic, step->second.tails.statistic) >= threshold;
}

std::optional<double> Steps::CriticalShare(ServiceId callee) const {
  const auto step = steps_.find(callee);
  if (step == steps_.end() || step->second.reports == 0) return std::nullopt;
  return step->second.shares / step->second.reports;
}

std::optional<double> Steps::Gain(ServiceId origin) const {
  const auto step = steps_.find(origin);
  if (step == steps_.end() || step->second.prompt.statistic < kPromisingAt ||
      requests_ <= step->second.requests_before)
    return std::nullopt;
  return step->second.calls / (requests_ - step->second.requests_before);
}

void Steps::StoreProof(ServiceId origin, double threshold, pb::TestRecord& record) const {
  AddPart("answers that are due don't leave while a reply is held", steps_.at(origin).prompt.tally, threshold,
          record);
}

void Steps::StoreShown(ServiceId callee, double threshold, pb::TestRecord& record) const {
  const Step& step = steps_.at(callee);
  AddPart("answers come later when the first callee's replies are held",
          (step.direct.statistic >= threshold ? step.direct : step.tails).tally, threshold, record);
}

}  // namespace ripplemap
