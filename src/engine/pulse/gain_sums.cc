#include "engine/pulse/gain_sums.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace ripplemap {
namespace {

constexpr double kErrorOfScore = 0.3;
// A call to another service that is too noisy to tell is taken to pass on about this share of a hold.
constexpr double kUsualShareThrough = 0.2;
constexpr double kSpreadThrough = 0.5;
constexpr double kSpreadOfDirect = 0.15;         // around the share that traces suggest
constexpr double kLeastHeldShare = 0.05;         // that an estimate makes up for
constexpr double kLargestVarianceOfShare = 0.1;  // beyond it, a ratio of two noisy sums says nothing
constexpr double kClearlyMore = 2;               // standard errors
constexpr double kInfinity = std::numeric_limits<double>::infinity();

}  // namespace

struct GainSums::Estimate {
  double value = 0;
  double variance = kInfinity;

  static Estimate Of(const EffectSums& sums, double scale, double roughness) {
    if (sums.exposed() < 4 || sums.exposure() <= 0) return {};
    const double value = sums.ratio() * scale;
    return {value, sums.Variance() * scale * scale + std::pow(roughness * value, 2)};
  }

  Estimate With(Estimate other) const {
    if (!(other.variance < kInfinity)) return *this;
    if (!(variance < kInfinity)) return other;
    const double trust = variance / (variance + other.variance + 1e-30);
    return {std::lerp(value, other.value, trust), other.variance * trust};
  }
};

void GainSums::Add(const PairSpan& span) {
  ceiling_.Add(span);
  if (span.at_d.odds == 0) return;
  for (const auto& [callee, view] : span.views) {
    if (view.totals().weight == 0 || !span.is_route(callee)) continue;
    Part& part = parts_[callee];
    part.direct = callee == span.dependency;
    AddStream(view, span.at_d, part);
  }
}

void GainSums::AddStream(const StreamView& at_a, const PulseTrials& at_d, Part& part) {
  part.totals += at_a.totals();
  part.weight += at_d.chance() * at_a.totals().weight;
  part.added.Limit(at_a.most_by_holds(), at_a.most_by_holds());
  const double full_shift = at_a.totals().full_shift / at_a.totals().weight;
  for (const PulseTrials::Slot& trial : at_d.slots) {
    const SlotSum& sum = at_a[trial.slot];
    if (sum.weight == 0) continue;
    part.in_trials += at_d.chance() * sum.weight;
    if (!trial.marked) {
      part.added.AddSham(at_d.chance(), at_a.Narrow(trial.slot));
      part.scored.AddSham(at_d.chance(), sum.score);
      continue;
    }
    const double hold_ms = trial.held > 0 ? trial.held_ms / trial.held : kPulseHoldUs / kMillisecond;
    part.added.AddMark(at_a.Narrow(trial.slot), at_a.Damping(trial.slot) * sum.weight * hold_ms);
    part.scored.AddMark(sum.score, sum.weight * full_shift);
  }
}

GainSums& GainSums::operator+=(const GainSums& other) {
  ceiling_ += other.ceiling_;
  for (const auto& [callee, more] : other.parts_) {
    Part& part = parts_[callee];
    part.direct = more.direct;
    part.totals += more.totals;
    part.weight += more.weight;
    part.in_trials += more.in_trials;
    part.added += more.added;
    part.scored += more.scored;
  }
  return *this;
}

// Only time that was really added counts, so nothing is assumed of the requests that went unheld or untimed.
GainTerms GainSums::LowTermsOf(const Part& part, double error) const {
  const GainCeiling::Counts& counts = ceiling_.counts();
  // Several remainders of one request may all show the same hold.
  const double scale = (1 - kGainSlack) / counts.requests / std::max(part.weight / counts.timed, 1.0);
  GainTerms added;
  added.Add(TermOf("time added after some calls", scale * part.in_trials, part.added.Sums(), error));
  if (!part.direct || ceiling_.passed().exposure() <= 0) return added;
  const double for_each_awaited =
      (1 - kGainSlack) / counts.requests * part.totals.in_time / part.totals.weight;
  GainTerms passed;
  passed.Add(TermOf("the share of a direct call's delay that is passed on",
                    std::min(scale, for_each_awaited) * part.weight, ceiling_.passed(), error));
  passed[0].set_factor(passed[0].factor() / std::max(ceiling_.passed().Low(error), 1.0));
  return LowEnd(passed) > LowEnd(added) ? passed : added;
}

// One hold can show in several streams, so they don't add.
GainTerms GainSums::LowTerms() const {
  GainTerms best;
  for (const auto& [callee, part] : parts_) {
    const GainTerms one = LowTermsOf(part, kErrorOfEachEnd / static_cast<double>(parts_.size() + 1));
    if (LowEnd(one) > LowEnd(best)) best = one;
  }
  return best;
}

GainSums::Estimate GainSums::EstimateOf(const Part& part, const Ways& ways, double usual_share) const {
  const GainCeiling::Counts& counts = ceiling_.counts();
  const StreamTotals& totals = part.totals;
  const double requests = std::max(counts.timed, counts.seen * kGainSlack);
  const double turns = (totals.weight + totals.repeated + totals.continued) / totals.weight;
  const double calls =
      part.weight / requests * turns * (1 - totals.extra_turns / std::max(totals.turns, 1.F));
  const double sure = totals.sure / totals.weight;
  const double held =
      std::clamp(ceiling_.HeldShare() * (part.direct ? 1 : ways.usual_favour), kLeastHeldShare, 1.0);
  const double scale = part.in_trials / requests / held * totals.weight / totals.focused;
  Estimate estimate =
      Estimate::Of(part.added.Sums(), scale, 0).With(Estimate::Of(part.scored.Sums(), scale, kErrorOfScore));
  if (!part.direct) {
    const double spread = kSpreadThrough * std::max(calls, estimate.value - 2 * std::sqrt(estimate.variance));
    estimate = estimate.With({kUsualShareThrough * calls, spread * spread});
  }
  estimate.variance += std::pow((kGainSlack + (1 - held) / 2 + (1 - sure)) * estimate.value, 2);
  if (part.direct && ceiling_.passed().Variance() < kLargestVarianceOfShare)
    estimate =
        estimate.With(Estimate::Of(ceiling_.passed(), calls, 1 - sure + kErrorOfScore * (1 - 1 / turns)));
  if (!part.direct) return estimate;
  estimate = estimate.With({usual_share * calls, std::pow(kSpreadOfDirect * calls, 2)});
  estimate.value = std::min(estimate.value, calls);
  return estimate;
}

double GainSums::EstimateAll(const Ways& ways, double usual_share) const {
  Estimate streams{.variance = 0};
  Estimate largest{.variance = 0};
  for (const auto& [callee, part] : parts_) {
    if (callee == kNoService) continue;
    const Estimate one = EstimateOf(part, ways, usual_share);
    streams.value += (part.direct ? 1 : part.totals.unshared / part.totals.weight) * one.value;
    streams.variance += one.variance;
    if (one.value > largest.value) largest = one;
  }
  streams.value = std::max(streams.value, largest.value);
  if (ceiling_.HasUntimedCalls()) streams.variance += kSpreadThrough * kSpreadThrough;
  const double held = std::clamp(ceiling_.HeldShare() * ways.usual_favour, kLeastHeldShare, 1.0);
  const Estimate whole = Estimate::Of(ceiling_.whole(), ceiling_.Scale() / held, kGainSlack + (1 - held) / 2);
  // Streams miss the waits for a shared call, and those on ways that no call shows.
  if (whole.value - streams.value > kClearlyMore * std::sqrt(whole.variance)) return whole.value;
  return std::max(whole.With(streams).value, 0.0);
}

pb::TestRecord::Gain GainSums::Measure(const Ways& ways, double usual_share) const {
  pb::TestRecord::Gain gain;
  *gain.mutable_low_terms() = LowTerms();
  gain.set_low(LowEnd(gain.low_terms()));
  gain.set_estimate(std::max(EstimateAll(ways, usual_share), gain.low()));
  if (ceiling_.HasQueue())
    gain.set_why_no_estimate("its requests queue, so a slower call also delays those behind its own");
  GainTerms terms = ceiling_.Terms(GainCeiling::Of::kAllHolds, ways);
  const double high = HighEnd(terms);
  if (!std::isfinite(high)) {
    gain.set_why_no_high(
        ways.uncounted
            ? "no record counts some calls on the way, as over a Unix socket, or a pool in flow records"
        : ceiling_.counts().shown == 0 ? "none of its messages has lately been shown to answer a request"
        : ceiling_.HasUnmeteredQueue()
            ? "its requests may queue, and are too slow or too newly busy to show how much"
            : "its requests wait for each other, and too few calls have been held and timed");
  } else if (high < gain.low()) {
    gain.set_why_no_high(
        "more delay arrives than its calls explain, as when requests queue behind each other");
  } else {
    gain.set_high(high);
    gain.set_estimate(std::min(gain.estimate(), high));
    *gain.mutable_high_terms() = std::move(terms);
  }
  return gain;
}

}  // namespace ripplemap
