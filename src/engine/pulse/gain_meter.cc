#include "engine/pulse/gain_meter.h"

#include <algorithm>
#include <cmath>

#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

constexpr double kNearlyAll = 0.7;
constexpr double kError = 0.025;  // on each side
// Holds in different slots needn't add up as they would if all were made at once.
constexpr double kModelSlack = 0.1;
constexpr float kLongestHoldMs = 3;
constexpr double kErrorOfScore = 0.3;
// A stream that is too noisy to tell is taken to pass on about this share of a hold.
constexpr double kUsualShare = 0.2;
constexpr double kSpreadOfShare = 0.5;
// An estimate makes up for requests that went unheld by at most this factor. They may not have been A's.
constexpr double kMostMadeUp = 2;
constexpr double kLargestVarianceOfShare = 0.1;  // beyond it, a ratio of two noisy sums says nothing
constexpr double kInfinity = std::numeric_limits<double>::infinity();

struct Estimate {
  double value = 0;
  double variance = kInfinity;
};

Estimate Pooled(Estimate one, Estimate other) {
  if (!(other.variance < kInfinity)) return one;
  if (!(one.variance < kInfinity)) return other;
  const double trust = one.variance / (one.variance + other.variance + 1e-30);
  return {std::lerp(one.value, other.value, trust), other.variance * trust};
}

Estimate Scaled(const EffectSums& sums, double scale, double roughness) {
  if (sums.exposed() < 4 || sums.exposure() <= 0) return {};
  const double value = sums.ratio() * scale;
  return {value, sums.Variance() * scale * scale + std::pow(roughness * value, 2)};
}

// The share of a remainder that lies in the slot of the hold that it met, and in the three around that.
double Focus(const StreamTotals& totals) { return totals.focused / totals.weight; }
double WideFocus(const StreamTotals& totals) {
  const double focus = std::min(Focus(totals), 0.5);
  return focus * (3 - 2 * focus);
}

}  // namespace

void GainMeter::AddSpan(double requests_at_a, double timed_share, const PulseTrials& at_d,
                        bool untimed_calls) {
  requests_at_a_ += requests_at_a;
  timed_at_a_ += requests_at_a * timed_share;
  untimed_ = untimed_calls;
  requests_at_d_ += at_d.requests;
  expected_marked_ += at_d.chance() * at_d.requests;
  trials_ += at_d.chance() * static_cast<double>(at_d.slots.size());
  for (const PulseTrials::Slot& trial : at_d.slots) {
    marked_ += trial.requests;
    held_ += trial.held;
    held_ms_ += trial.held_ms;
    marks_ += trial.held > 0 ? 1 : 0;
  }
}

void GainMeter::AddStream(ServiceId callee, bool direct, const StreamView& at_a, const PulseTrials& at_d) {
  Part& part = parts_[callee];
  part.direct = direct;
  part.totals += at_a.totals();
  if (at_a.totals().weight == 0) return;
  const StreamPast& past = at_a.past();
  const float most_exposure = at_a.fullest() * kLongestHoldMs;
  const float highest = std::max(past.highest_wide, most_exposure);
  part.narrow.Limit(-past.lowest_narrow + at_d.chance() * highest);
  part.narrow.LimitExposure(most_exposure);
  part.wide.Limit(highest);
  part.passed.Limit(past.largest_rest + past.largest_slower);
  const double sham = -at_d.chance() / (1 - at_d.chance());
  const double full_shift = at_a.totals().full_shift / at_a.totals().weight;
  for (const PulseTrials::Slot& trial : at_d.slots) {
    const SlotSum& sum = at_a[trial.slot];
    const double surprise = trial.marked ? 1 : sham;
    const float damping = at_a.Damping(trial.slot);
    const float hold_ms = trial.held > 0 ? std::min(trial.held_ms / trial.held, kLongestHoldMs) : 0;
    const float exposure = damping * sum.weight * hold_ms;
    part.wide.Add(surprise * std::min(at_a.Wide(trial.slot), highest), at_d.chance() * damping * sum.weight);
    if (sum.weight == 0 && sum.excess == 0) continue;
    part.in_trials += at_d.chance() * sum.weight;
    part.narrow.Add(surprise * std::clamp(at_a.Narrow(trial.slot), past.lowest_narrow, highest), exposure);
    part.scored.Add(surprise * sum.score, trial.held > 0 ? sum.weight * full_shift : 0);
    if (!direct) continue;
    const float slower = std::clamp(damping * sum.slower, -past.largest_slower, past.largest_slower);
    const float rest = std::clamp(damping * (sum.excess - sum.slower), -past.largest_rest, past.largest_rest);
    part.passed.Add(surprise * (slower + rest), surprise * slower);
  }
}

double GainMeter::Paid() const { return std::clamp(held_ / std::max(marked_, 1.0), 1e-3, 1.0); }

// The gain for each unit of a ratio, if the requests that A waits for are held as often as D's others.
double GainMeter::Scale(const Part& part) const {
  return part.in_trials / trials_ / (held_ / marks_) * requests_at_d_ / timed_at_a_;
}

double GainMeter::HighScale(const Part& part, bool whole) const {
  const StreamTotals& totals = part.totals;
  const double seen = whole ? 1 : WideFocus(totals) * totals.sure / totals.weight;
  return part.in_trials / held_ms_ * requests_at_d_ / timed_at_a_ / seen / std::min(Paid(), 1 - kModelSlack) *
         (1 + (totals.repeated + totals.continued) / totals.weight);
}

GainMeter::Reading GainMeter::Read(const Part& part, bool whole, double error) const {
  const StreamTotals& totals = part.totals;
  const double first_calls = totals.weight / timed_at_a_;
  const double calls = (totals.weight + totals.repeated) / timed_at_a_;
  const double sure = totals.sure / totals.weight;
  const double focus = whole ? 1 : Focus(totals);
  const double scale = std::min(Scale(part) * std::sqrt(Paid()), kMostMadeUp * calls);
  const double roughness = kModelSlack + (1 - Paid()) / 2 + (1 - sure);
  // As if all that A waits for were held in each marked slot.
  const double least_scale = part.in_trials / timed_at_a_ * requests_at_d_ / expected_marked_;
  Reading reading{.low = std::max(0.0, part.narrow.Low(error)) * least_scale,
                  .high = std::max(0.0, part.wide.High(error)) * HighScale(part, whole)};
  if (part.in_trials == 0) reading.high = 0;
  Estimate estimate = Scaled(part.narrow, scale / focus, 0);
  if (!whole) estimate = Pooled(estimate, Scaled(part.scored, scale / focus, kErrorOfScore));
  estimate.variance += std::pow(roughness * estimate.value, 2);
  if (part.direct) {
    if (part.passed.exposure() > 0 && part.passed.Variance() < kLargestVarianceOfShare)
      estimate = Pooled(estimate, Scaled(part.passed, calls, 1 - sure));
    reading.low = std::max(reading.low, std::min(part.passed.Low(error), 1.0) * first_calls);
    const double counted = totals.weight + totals.repeated + totals.continued;
    reading.high = std::min(reading.high, (counted + 3 * std::sqrt(counted)) / timed_at_a_);
  }
  // Several remainders of one request may all show the same hold.
  reading.low *= (1 - kModelSlack) / (whole ? 1 : std::max(first_calls, 1.0));
  if (!whole) estimate = Pooled(estimate, {kUsualShare * calls, std::pow(kSpreadOfShare * calls, 2)});
  reading.estimate = part.direct ? std::min(estimate.value, calls) : estimate.value;
  reading.variance = estimate.variance;
  return reading;
}

// A step that calls several of the callees at once is in all of their streams.
GainMeter::Reading GainMeter::ReadStreams(double error) const {
  Reading sum;
  Reading best;
  for (const auto& [callee, part] : parts_) {
    if (callee == kNoService || part.totals.weight == 0) continue;
    const Reading one = Read(part, false, error / static_cast<double>(parts_.size()));
    const double own = part.totals.unshared / part.totals.weight;
    const double sure = part.totals.sure / part.totals.weight;
    sum.estimate += own * one.estimate;
    sum.variance += one.variance;
    sum.low += own * sure * one.low;
    sum.high += one.high;
    best.estimate = std::max(best.estimate, one.estimate);
    best.low = std::max(best.low, one.low);
  }
  return {std::max(sum.estimate, best.estimate), sum.variance, std::max(sum.low, best.low), sum.high};
}

std::optional<Gain> GainMeter::Measure() const {
  const auto found = parts_.find(kNoService);
  if (held_ == 0 || timed_at_a_ == 0 || found == parts_.end() || found->second.totals.weight == 0)
    return std::nullopt;
  const Reading whole = Read(found->second, true, kError / 2);
  Reading streams = ReadStreams(kError / 2);
  if (untimed_) streams.variance = streams.high = kInfinity;
  const double low = std::max(whole.low, streams.low);
  const double high = std::min(whole.high, streams.high);
  const double both = Pooled({whole.estimate, whole.variance}, {streams.estimate, streams.variance}).value;
  const double estimate = std::max({both, low, untimed_ ? streams.estimate : 0});
  if (!(estimate > 0) || !std::isfinite(high)) return std::nullopt;
  // The bounds rest on different guesses of what was held, and can nearly meet where one of those is wrong.
  return Gain{.estimate = estimate,
              .low = std::min(low, estimate * (1 - kModelSlack)),
              .high = std::max(high, std::max(estimate, streams.estimate) / (1 - kModelSlack))};
}

bool GainMeter::SawNearlyAll() const {
  return timed_at_a_ >= kNearlyAll * requests_at_a_ && held_ >= kNearlyAll * expected_marked_;
}

bool GainMeter::StoreGainBelow(double gain, double threshold, pb::TestRecord& record) const {
  const auto whole = parts_.find(kNoService);
  if (whole == parts_.end() || held_ == 0 || whole->second.in_trials == 0) return false;
  const double ratio = gain / HighScale(whole->second, true);
  if (whole->second.wide.EvidenceBelow(ratio) < threshold) return false;
  pb::TestRecord::Part& part = *record.add_parts();
  part.set_name("the gain is below what the last test showed");
  part.set_bet(pb::TestRecord::BELOW);
  whole->second.wide.Store(*part.mutable_effect());
  part.set_margin(ratio);
  part.set_statistic(StatisticOf(part));
  return true;
}

}  // namespace ripplemap
