#include "engine/pulse/gain_meter.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

// A stretch lasts for a share of the time for which the gain has been steady.
constexpr int kStretchesInAge = 6;
constexpr Micros kShortestStretch = 30 * kSecond;
constexpr Micros kLongestStretch = kHour;

bool Refutes(const Gain& lately, const Gain& before) {
  return lately.low > std::min(before.high, before.estimate / (1 - 2 * kGainSlack)) ||
         lately.high < std::max(before.low, before.estimate * (1 - 2 * kGainSlack));
}

// Intervals hold at all times, so a short stretch's is too wide to refute much. A false alarm only costs
// time.
bool DelaysDiffer(const GainCeiling& lately, const GainCeiling& before) {
  constexpr double kFewestMarks = 30;
  constexpr double kStandardErrors = 4;
  const auto differ = [](const EffectSums& one, double its_scale, const EffectSums& other,
                         double others_scale) {
    const auto [less, more] = std::minmax({one.ratio() * its_scale, other.ratio() * others_scale});
    const double error =
        std::hypot(std::sqrt(one.Variance()) * its_scale, std::sqrt(other.Variance()) * others_scale);
    return std::min(one.exposed(), other.exposed()) >= kFewestMarks &&
           more - less > std::max(2 * kGainSlack * std::abs(more), kStandardErrors * error);
  };
  const auto scale = [](const GainCeiling& sums) {
    return sums.Scale() / std::max(sums.HeldShare(), kGainSlack);
  };
  return differ(lately.passed(), 1, before.passed(), 1) ||
         differ(lately.whole(), scale(lately), before.whole(), scale(before));
}

}  // namespace

Gain GainOf(const pb::TestRecord::Gain& stored) {
  return {.estimate = stored.estimate(),
          .low = stored.low(),
          .high = stored.has_high() ? stored.high() : std::numeric_limits<double>::infinity(),
          .queued = !stored.why_no_estimate().empty()};
}

void GainMeter::Add(const PairSpan& span) {
  ways_ = span.ways;
  if (idle_) {
    // A service without requests has no trials. Without calls there is nothing to hold, so any odds will do.
    const PulseTrials none{.odds = 1};
    GainSums sums;
    const auto is_route = [&](ServiceId callee) { return !cut_off_ && span.is_route(callee); };
    ways_.unlisted &= !cut_off_;
    sums.Add({span.dependency, none, span.at_a, span.logged_at_a, span.views, is_route, ways_});
    recent_ += sums;
    idle_ = sums.ceiling().IsIdle();
    if (idle_) return;
    earlier_ = settled_ = recent_ = {};
  }
  recent_.Add(span);
  for (const auto& [callee, view] : span.views) {
    if (span.is_route(callee)) times_[callee].Add(view.stream(), span.at_d);
  }
}

void GainMeter::SetCutOff(bool cut_off) {
  if (std::exchange(cut_off_, cut_off) || !cut_off || std::exchange(idle_, true)) return;
  earlier_ = settled_ = recent_ = {};
  recent_since_.reset();
}

void GainMeter::BeginRetest() {
  earlier_ = std::exchange(settled_, {});
  times_.clear();
}

bool GainMeter::Advance(Micros now) {
  if (!recent_since_ || now < *recent_since_) recent_since_ = steady_since_ = now;
  const Micros length =
      std::clamp((now - steady_since_) / kStretchesInAge, kShortestStretch, kLongestStretch);
  const bool idle = recent_.ceiling().IsIdle() && !ways_.untimed;
  if (now - *recent_since_ < length || (recent_.empty() && !idle)) return false;
  GainSums before = earlier_;
  before += settled_;
  const auto read = [&](const GainSums& sums) { return GainOf(sums.Measure(ways_, usual_share_)); };
  const bool changed =
      !before.empty() &&
      (recent_.ceiling().CallsDiffer(before.ceiling()) ||
       (!recent_.empty() &&
        (Refutes(read(recent_), read(before)) || DelaysDiffer(recent_.ceiling(), before.ceiling()) ||
         HighEnd(recent_.ceiling().Terms(GainCeiling::Of::kSingleHolds, ways_)) < read(before).low)));
  settled_ += std::exchange(recent_, {});
  recent_since_ = now;
  if (!changed && !(idle && before.empty() && !idle_)) return true;
  earlier_ = settled_ = {};
  steady_since_ = now;
  idle_ = idle;
  return false;
}

std::optional<Gain> GainMeter::Measure(double former, pb::TestRecord& record) const {
  GainSums all = earlier_;
  all += settled_;
  all += recent_;
  if (all.empty()) return std::nullopt;
  *record.mutable_gain() = all.Measure(ways_, usual_share_);
  if (recent_since_) record.mutable_gain()->mutable_since()->set_seconds(steady_since_ / kSecond);
  if (const Gain gain = GainOf(record.gain()); gain.high > 2 * gain.low && traced_gain_ <= gain.high)
    record.mutable_gain()->set_estimate(std::max(gain.estimate, traced_gain_));
  if (record.gain().estimate() < former / 4 && former <= GainOf(record.gain()).high &&
      former <= HighEnd(all.ceiling().Terms(GainCeiling::Of::kSingleHolds, ways_)))
    record.mutable_gain()->set_estimate(former);
  const auto clearest =
      std::ranges::max_element(times_, {}, [](const auto& entry) { return entry.second.clarity(); });
  if (clearest != times_.end()) *record.mutable_slot_times() = clearest->second.Stored();
  return GainOf(record.gain());
}

bool GainMeter::StoreGainBelow(double gain, double threshold, bool by_order, pb::TestRecord& record) const {
  GainCeiling retest = settled_.ceiling();
  retest += recent_.ceiling();
  const double error = std::min(std::exp(-threshold), GainCeiling::kError);
  GainTerms terms = retest.Terms(GainCeiling::Of::kSingleHolds, ways_, error);
  if (by_order && HighEnd(terms) >= gain) terms = retest.TermsByOrder(ways_, error);
  const double high = HighEnd(terms);
  if (high >= gain || !retest.ShowsNoEffect(high) || std::ranges::none_of(terms, &GainTerm::has_effect))
    return false;
  for (const GainTerm& term : terms) {
    if (!term.has_effect()) continue;
    pb::TestRecord::Part& part = *record.add_parts();
    part.set_name(term.name() + " is far below what the last test showed");
    part.set_bet(pb::TestRecord::BELOW);
    *part.mutable_effect() = term.effect();
    part.set_margin(EffectSums(term.effect()).High(term.error()));
    part.set_threshold(threshold);
    part.set_statistic(StatisticOf(part));
  }
  return true;
}

}  // namespace ripplemap
