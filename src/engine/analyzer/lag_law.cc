#include "engine/analyzer/lag_law.h"

#include <cmath>
#include <numbers>
#include <optional>

namespace ripplemap {
namespace {

constexpr float kMostWeight = 5;  // one event is never taken as certain
constexpr float kLeastPeakEvidence = 9;
constexpr float kLeastWideEvidence = 20;
constexpr Offset kWidestSharpPeak = 3000;
constexpr Offset kLateRelease = 100;  // a law's tail is stretched by this much, for holds that run late
// A call adds a connection, whereas contention only moves some: a dip comes before its peak.
constexpr float kLeastNetGain = 0.6F;
constexpr float kNearlyTheTop = 0.7F;
// A wide law is not worth scoring if every anchor has this many background events within it.
constexpr float kMostBackgroundEvents = 60;

constexpr Offset kWidestBroadPeak = 30 * kMillisecond;
constexpr float kMostEventsBesideBroad = 1.5F;  // of the background, within it
// It takes the place of a narrow law with this many times less information.
constexpr Offset kNarrowestHump = 1000;
constexpr float kBroadGain = 2;
constexpr float kLeastBroadInformation = 0.015F;
// A law that ended where its peak doesn't would take each late event for a marked one. These are how far
// above the background a broad law, and any peak's tail, are followed.
constexpr float kBroadEdge = 0.3F;
constexpr float kTailEdge = 0.1F;
constexpr float kLeastShare = 0.5F;

// A run of bins, and the events in it beyond the background.
struct Peak {
  int from = 0;
  int until = 0;
  float background = 0;
  float evidence = 0;

  Offset width() const { return kLagEdges[until] - kLagEdges[from]; }
};

float NearBackground(const LagHistogram& seen, const LagHistogram& watched) {
  return (seen.near_flank + 1) / watched.near_flank;
}
float FarBackground(const LagHistogram& seen, const LagHistogram& watched) {
  return (seen.far_flank + 1) / watched.far_flank;
}

// Bernstein's bound on the Poisson log likelihood ratio, which needs no logarithm.
float EvidenceOfExcess(float seen, float expected) {
  const float excess = seen - expected;
  return excess > 0 ? excess * excess / (2 * (expected + excess / 3)) : 0;
}

// No run of bins has more evidence than its bins have apart. Most histograms are flat, and end here.
float MostEvidence(const LagHistogram& seen, const LagHistogram& watched, int bins, float background) {
  float evidence = 0;
  for (int bin = 0; bin < bins; ++bin)
    evidence += EvidenceOfExcess(seen.bins[bin], background * watched.bins[bin]);
  return evidence;
}

class Fitter {
 public:
  Fitter(const LagHistogram& seen, const LagHistogram& watched) : seen_(seen), watched_(watched) {
    for (int bin = 0; bin < kLagBins; ++bin) {
      seen_sum_[bin + 1] = seen_sum_[bin] + seen.bins[bin];
      watched_sum_[bin + 1] = watched_sum_[bin] + watched.bins[bin];
    }
  }

  // The best sharp peak within the given bins.
  std::optional<Peak> FindSharp(int from, int until) const {
    Peak best;
    for (int end = from + 1; end <= until; ++end) {
      const float background = std::max(Floor(), DensityAfter(end));
      for (int begin = end - 1; begin >= from && kLagEdges[end] - kLagEdges[begin] <= kWidestSharpPeak;
           --begin) {
        KeepBetter(best, begin, end, background);
      }
    }
    if (best.evidence < kLeastPeakEvidence || !AddsEvents(best, Floor())) return std::nullopt;
    return best;
  }

  std::optional<Peak> FindWide() const {
    const float background = FarBackground(seen_, watched_);
    Peak best;
    for (int end = kNearBins - 1; end <= kLagBins && watched_.bins[end - 1] > 0; ++end) {
      for (int begin = 0; begin < end; ++begin) KeepBetter(best, begin, end, background);
    }
    const float events = background * static_cast<float>(best.width());
    if (best.evidence < kLeastWideEvidence || events > kMostBackgroundEvents) return std::nullopt;
    return AddsEvents(best, background) ? std::optional(best) : std::nullopt;
  }

  // The whole of a wide peak, if it could be traced.
  std::optional<Peak> AsBroad(Peak peak) const {
    if (peak.width() > kWidestBroadPeak ||
        peak.background * static_cast<float>(peak.width()) > kMostEventsBesideBroad)
      return std::nullopt;
    const auto stands_out = [&](int bin) {
      return Density(bin, bin + 1) > (1 + kBroadEdge) * peak.background;
    };
    while (peak.from > 0 && stands_out(peak.from - 1)) --peak.from;
    while (peak.until < kLagBins && peak.width() < kWidestBroadPeak && stands_out(peak.until)) ++peak.until;
    return peak;
  }

  // Whether the bins between two peaks dip well below the lower of them.
  bool Apart(const Peak& early, const Peak& late) const {
    const float lower = std::min(Density(early.from, early.until), Density(late.from, late.until));
    const float floor = Floor();
    return early.until < late.from && Density(early.until, late.from) - floor < (lower - floor) / 3;
  }

  LagLaw Law(const Peak& peak, bool sharp) const {
    const int from = std::max(peak.from - 1, 0);
    const int until = std::min(peak.until + 1, kLagBins);
    const auto excess = [&](int bin) {
      bin = std::clamp(bin, from, until - 1);
      return std::max(Density(bin, bin + 1) - peak.background, 0.0F);
    };
    std::vector<LagLaw::Knot> knots = {{static_cast<float>(kLagEdges[from]), from == 0 ? excess(0) : 0}};
    for (int bin = from; bin < until; ++bin) {
      knots.push_back({static_cast<float>(kLagEdges[bin] + kLagEdges[bin + 1]) / 2,
                       (excess(bin - 1) + 2 * excess(bin) + excess(bin + 1)) / 4});
    }
    knots.push_back({static_cast<float>(kLagEdges[until] + kLateRelease), 0});
    float top = 0;
    for (int bin = from; bin < until; ++bin) top = std::max(top, excess(bin));
    LagLaw law(knots, peak.background, sharp, from == 0 && excess(0) > kNearlyTheTop * top);
    law.set_share(Share(law, from, until));
    return law;
  }

 private:
  // A tail goes on for as long as it falls. Beyond that is another peak.
  float Share(const LagLaw& law, int from, int until) const {
    const float floor = watched_.far_flank > 0 ? std::min(Floor(), FarBackground(seen_, watched_)) : Floor();
    const auto excess = [&](int bin) { return Density(bin, bin + 1) - floor; };
    const auto falls = [&](int bin, int inner) {
      return excess(bin) > kTailEdge * floor && excess(bin) < excess(inner);
    };
    float counted = 0;
    for (int bin = from; bin < until; ++bin) counted += excess(bin) * LagBinWidth(bin);
    float all = counted;
    for (int bin = from - 1; bin >= 0 && falls(bin, bin + 1); --bin) all += excess(bin) * LagBinWidth(bin);
    for (int bin = until; bin < kLagBins && falls(bin, bin - 1); ++bin) {
      all += excess(bin) * LagBinWidth(bin);
      // A narrow link takes the events one hold later for background.
      const Offset among_decoys = std::min(kLagEdges[bin + 1], law.last() + kNominalHold) -
                                  std::max(kLagEdges[bin], law.first() + kNominalHold);
      if (law.narrow() && among_decoys > 0) counted -= excess(bin) * static_cast<float>(among_decoys);
    }
    return counted > 0 ? std::max(counted / all, kLeastShare) : 1;
  }

  float Density(int from, int until) const {
    const double watched = watched_sum_[until] - watched_sum_[from];
    return watched > 0 ? static_cast<float>((seen_sum_[until] - seen_sum_[from]) / watched) : 0;
  }
  float Floor() const { return NearBackground(seen_, watched_); }
  // Over about one hold: where a mark would move the peak to.
  float DensityAfter(int bin) const { return Density(bin, LagBin(kLagEdges[bin] + kNominalHold) + 1); }

  void KeepBetter(Peak& best, int from, int until, float background) const {
    const auto expected = static_cast<float>(background * (watched_sum_[until] - watched_sum_[from]));
    const float evidence = EvidenceOfExcess(static_cast<float>(seen_sum_[until] - seen_sum_[from]), expected);
    if (evidence > best.evidence) best = {from, until, background, evidence};
  }

  bool AddsEvents(const Peak& peak, float background) const {
    const auto gain = [&](int from, int until) {
      float sum = 0;
      for (int bin = from; bin < until; ++bin) {
        sum += (Density(bin, bin + 1) - background) * LagBinWidth(bin);
      }
      return sum;
    };
    return gain(0, peak.until) >= kLeastNetGain * gain(peak.from, peak.until);
  }

  const LagHistogram& seen_;
  const LagHistogram& watched_;
  std::array<double, kLagBins + 1> seen_sum_{};
  std::array<double, kLagBins + 1> watched_sum_{};
};

float DensityAt(const std::vector<LagLaw::Knot>& knots, float lag) {
  const auto next = std::ranges::upper_bound(knots, lag, {}, &LagLaw::Knot::lag);
  if (next == knots.begin() || next == knots.end()) return 0;
  const LagLaw::Knot& before = *(next - 1);
  return std::lerp(before.density, next->density, (lag - before.lag) / (next->lag - before.lag));
}

}  // namespace

LagLaw::LagLaw(const std::vector<Knot>& knots, float background, bool sharp, bool at_once)
    : first_(static_cast<Offset>(knots.front().lag)),
      last_(static_cast<Offset>(knots.back().lag)),
      sharp_(sharp),
      at_once_(at_once),
      cells_per_us_(static_cast<float>(kCells) / static_cast<float>(last_ - first_)) {
  const float cell_us = 1 / cells_per_us_;
  const auto lag_of = [&](int cell) {
    return static_cast<float>(first_) + static_cast<float>(cell) * cell_us;
  };
  std::array<float, kCells + 1> densities{};
  for (int cell = 0; cell <= kCells; ++cell) densities[cell] = DensityAt(knots, lag_of(cell));
  background = std::max(background, *std::ranges::max_element(densities) / std::expm1(kMostWeight));
  for (int cell = 0; cell <= kCells; ++cell) weights_[cell] = std::log1p(densities[cell] / background);
  top_weight_ = *std::ranges::max_element(weights_);

  float lag_sum = 0;
  for (int cell = 0; cell < kCells; ++cell) {
    const float here = densities[cell] * cell_us;
    events_ += here;
    lag_sum += here * lag_of(cell);
    const auto lag = static_cast<Offset>(lag_of(cell));
    const float contrast =
        weights_[cell] - (WeightOrZero(lag - kNominalHold) + WeightOrZero(lag + kNominalHold)) / 2;
    information_ += here * std::min(contrast / 4, std::numbers::ln2_v<float>);
  }
  information_ = std::max(information_, 0.0F);
  mean_ = events_ > 0 ? static_cast<Offset>(lag_sum / events_) : first_;
}

std::vector<LagLaw> FitLagLaws(const LagHistogram& seen, const LagHistogram& watched) {
  if (watched.near_flank == 0) return {};
  const bool maybe_sharp =
      MostEvidence(seen, watched, kNearBins, NearBackground(seen, watched)) >= kLeastPeakEvidence;
  const bool maybe_wide =
      watched.far_flank > 0 &&
      MostEvidence(seen, watched, kLagBins, FarBackground(seen, watched)) >= kLeastWideEvidence;
  if (!maybe_sharp && !maybe_wide) return {};
  const Fitter fitter(seen, watched);
  const std::optional<Peak> best = maybe_sharp ? fitter.FindSharp(0, kNearBins) : std::nullopt;
  const std::optional<Peak> wide = maybe_wide ? fitter.FindWide() : std::nullopt;
  std::vector<LagLaw> laws;
  if (best) laws.push_back(fitter.Law(*best, true));
  // A spike's tail is of another kind: those calls waited for something else.
  const bool spike = best && best->width() < kNarrowestHump;
  if (const std::optional<Peak> broad = wide && !spike ? fitter.AsBroad(*wide) : std::nullopt) {
    const LagLaw law = fitter.Law(*broad, true);
    const float to_beat = best ? kBroadGain * laws.front().information() : 0;
    if (law.information() > std::max(to_beat, kLeastBroadInformation)) return {law};
  }
  if (!best) return wide ? std::vector{fitter.Law(*wide, false)} : laws;
  // The tallest peak may be a neighbour's, and hide the service's own on either side.
  if (const auto early = fitter.FindSharp(0, best->from - 2); early && fitter.Apart(*early, *best)) {
    laws.push_back(fitter.Law(*early, true));
  }
  if (const auto late = fitter.FindSharp(best->until + 2, kNearBins); late && fitter.Apart(*best, *late)) {
    laws.push_back(fitter.Law(*late, true));
  }
  return laws;
}

}  // namespace ripplemap
