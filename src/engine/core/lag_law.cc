#include "engine/core/lag_law.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <tuple>

namespace ripplemap {
namespace {

// A law needs one run of bins whose excess is this unlikely, in nats.
constexpr double kClearExcess = 8;
// Chance gives runs up to about this much, so each estimate is shrunk by as much.
constexpr double kChanceExcess = 4;
// Two estimates agree if the square roots of their counts are this close: a little over one standard error.
constexpr double kAgreement = 0.65;
// What a wide law must gain in chi-square for each further level, and the earliest that its peak can be.
constexpr double kCostOfDetail = 8;
constexpr Offset kLeastWideLag = 3000;
// This share of the outputs is taken to come at random, even if the inputs explain them all.
constexpr double kLeastUnexplained = 0.1;

// Pairs in a run of bins.
struct Run {
  double count = 0;
  double chance = 0;

  double LeastRatio() const {
    return chance > 0 ? std::max(1.0, (count - 2 * std::sqrt(count)) / chance) : 1;
  }
  // The log likelihood ratio of an excess to none.
  double Excess() const { return count > chance ? count * std::log(count / chance) - (count - chance) : 0; }
};

class Sums {
 public:
  explicit Sums(const LagHistogram& histogram) {
    for (int bin = 0; bin < kLagBins; ++bin)
      sums_[bin + 1] = {sums_[bin].count + histogram.Count(bin), sums_[bin].chance + histogram.Chance(bin)};
    // Inputs and outputs with a common cause, such as a burst, meet more often than by chance. The lags at
    // which the input can have no effect show by how much.
    level_ = Of(kLagBins - kBinsPerOctave, kLagBins).LeastRatio();
    level_ahead_ = Run{histogram.CountAhead(), histogram.ChanceAhead() * level_}.LeastRatio();
  }

  Run Of(int first, int end) const {
    const Run& before = sums_[std::max(first, 0)];
    const Run& through = sums_[std::min(end, kLagBins)];
    return {through.count - before.count, (through.chance - before.chance) * level_};
  }
  double level() const { return level_; }
  // Outputs that crowd just before the input spill over into the first lags, and it caused none of them.
  double Spill(int bin) const { return BinStart(bin) < kMillisecond ? level_ahead_ : 1; }

  // For each bin, a bound on the Excess() of any run that Around() may choose. It takes no roots and no
  // logarithms, and most pairs of channels are unrelated, so it spares nearly all of those.
  std::array<float, kLagBins> ExcessBounds() const {
    constexpr double kRoundingMargin = 1.01;
    std::array<double, kLagBins + 1 + 2 * kBinsPerOctave> counts, chances;
    for (int place = 0; place < std::ssize(counts); ++place) {
      const Run& sum = sums_[std::clamp(place - kBinsPerOctave, 0, kLagBins)];
      counts[place] = sum.count;
      chances[place] = sum.chance * level_;
    }
    std::array<float, kLagBins> bounds{};
    for (int reach = 0; reach <= kBinsPerOctave; reach = std::max(1, 2 * reach)) {
      for (int bin = 0; bin < kLagBins; ++bin) {
        const int first = kBinsPerOctave + bin - reach;
        const int end = kBinsPerOctave + bin + reach + 1;
        const double chance = chances[end] - chances[first];
        const double above = counts[end] - counts[first] - chance;
        const auto bound = static_cast<float>(kRoundingMargin * above * std::abs(above)) /
                           static_cast<float>(2 * chance + 1e-30);
        bounds[bin] = bound > bounds[bin] ? bound : bounds[bin];
      }
    }
    return bounds;
  }

  // The widest run around `bin` that agrees with all narrower ones (Lepski's method). So a sharp peak stays
  // sharp, and a wide one is smooth.
  Run Around(int bin) const {
    double lowest = 0;
    double highest = std::numeric_limits<double>::infinity();
    Run widest;
    // The first octave's bins are narrower than a hold can be timed.
    for (int reach = bin < kBinsPerOctave ? 1 : 0; reach <= kBinsPerOctave; reach = std::max(1, 2 * reach)) {
      const Run run = Of(bin - reach, bin + reach + 1);
      if (!(run.chance > 0)) break;
      const double root = std::sqrt(run.count);
      const double scale = 1 / std::sqrt(run.chance);
      lowest = std::max(lowest, (root - kAgreement) * scale);
      highest = std::min(highest, (root + kAgreement) * scale);
      if (root * scale < lowest || root * scale > highest) break;
      widest = run;
    }
    return widest;
  }

 private:
  std::array<Run, kLagBins + 1> sums_;
  double level_ = 1;
  double level_ahead_ = 1;
};

// By bin, how far the outputs are above chance, as a share of it.
using Curve = std::array<float, kLagBins>;

constexpr std::array kReaches = {0, 1, 2, 3, 4, 6, 8, 11};
constexpr int kLongestReach = kReaches.back();

constexpr Curve CurveOf(auto value_of_bin) {
  Curve curve{};
  for (int bin = 0; bin < kLagBins; ++bin) curve[bin] = static_cast<float>(value_of_bin(bin));
  return curve;
}

// A running sum would wait for itself at each bin. These sums don't, and the compiler makes several at once.
Curve MovingAverage(const Curve& curve, int reach) {
  static constexpr auto kShares = [] {
    std::array<Curve, kLongestReach + 1> shares{};
    for (int r = 0; r <= kLongestReach; ++r)
      shares[r] =
          CurveOf([r](int bin) { return 1.0 / (std::min(kLagBins, bin + r + 1) - std::max(0, bin - r)); });
    return shares;
  }();
  std::array<float, kLagBins + 2 * kLongestReach> padded;
  const auto end = std::ranges::copy(curve, std::fill_n(padded.begin(), kLongestReach, 0.F)).out;
  std::fill_n(end, kLongestReach, 0.F);
  Curve average;
  for (int first = 0; first < kLagBins; first += kBinsPerOctave) {
    std::array<float, kBinsPerOctave> sums{};
    for (int from = kLongestReach + first - reach; from <= kLongestReach + first + reach; ++from) {
#pragma GCC unroll 16
      for (int i = 0; i < kBinsPerOctave; ++i) sums[i] += padded[from + i];
    }
#pragma GCC unroll 16
    for (int i = 0; i < kBinsPerOctave; ++i) average[first + i] = sums[i] * kShares[reach][first + i];
  }
  return average;
}

// Three passes of a moving average are nearly a Gaussian's.
Curve Blurred(Curve curve, int reach) {
  if (reach == 0) return curve;
  // The true widths double at each octave, which would leave a ripple there.
  static constexpr Curve kWidths = CurveOf([](int bin) { return BinMiddle(bin) + BinStart(kBinsPerOctave); });
  for (int bin = 0; bin < kLagBins; ++bin) curve[bin] *= kWidths[bin];
  curve = MovingAverage(MovingAverage(MovingAverage(curve, reach), reach), reach);
  for (int bin = 0; bin < kLagBins; ++bin) curve[bin] /= kWidths[bin];
  return curve;
}

// A wide law's scores are its slopes, which noise spoils far sooner than its levels. So it is blurred half as
// far as still fits the counts, once what is left over has been blurred and added back. A sharp peak allows
// none.
void SmoothIfWide(const Sums& sums, int first, int end, Curve& above) {
  Curve raw{};
  Curve chances;
  for (int bin = 0; bin < kLagBins; ++bin) {
    const Run run = sums.Of(bin, bin + 1);
    chances[bin] = static_cast<float>(run.chance);
    if (run.chance > 0) raw[bin] = static_cast<float>(run.count / run.chance - 1);
  }
  Curve roots;
  for (int bin = first; bin < end; ++bin) roots[bin] = std::sqrt(1 + raw[bin]);
  int best = 0;
  double least_cost = kCostOfDetail * (end - first);
  for (const int reach : std::span(kReaches).subspan(1)) {
    const Curve blurred = Blurred(raw, reach);
    Curve rest;
    std::ranges::transform(raw, blurred, rest.begin(), std::minus());
    rest = Blurred(rest, reach);
    float misfit = 0;
    for (int bin = first; bin < end; ++bin) {
      const float error = roots[bin] - std::sqrt(std::max(1 + blurred[bin] + rest[bin], 1.F));
      misfit += 4 * chances[bin] * error * error;
    }
    if (misfit > least_cost) break;  // and more blur fits worse still
    const double cost = misfit + kCostOfDetail * (end - first) / (2 * reach + 1);
    if (cost < least_cost) std::tie(least_cost, best) = std::pair(cost, reach);
  }
  if (best == 0) return;
  const Curve blurred = Blurred(raw, (best + 1) / 2);
  for (int bin = std::max(first - 3 * best, 0); bin < std::min(end + 3 * best, kLagBins); ++bin)
    above[bin] = std::max(blurred[bin], 0.F);
}

}  // namespace

std::optional<LagLaw> LagLaw::Fit(const LagHistogram& histogram) {
  const Sums sums(histogram);
  const std::array<float, kLagBins> bounds = sums.ExcessBounds();
  if (std::ranges::max(bounds) < kClearExcess) return std::nullopt;
  LagLaw law;
  law.usual_per_us_ = histogram.OutputsPerUs() * sums.level();
  double clearest = 0;
  double net_outputs = 0;  // with the dips, up to the bin at hand
  int first = kLagBins;
  int end = 0;
  Curve above{};
  double outputs = 0;
  for (int bin = 0; bin < kLagBins; ++bin) {
    const double usual = law.usual_per_us_ * BinWidth(bin);
    const Run own = sums.Of(bin, bin + 1);
    if (own.chance > 0) net_outputs += usual * (own.count / own.chance - 1);
    if (bounds[bin] <= kChanceExcess) continue;
    Run run = sums.Around(bin);
    run.chance *= sums.Spill(bin);
    const double excess = run.Excess();
    if (excess <= kChanceExcess) continue;
    above[bin] = static_cast<float>((run.count / run.chance - 1) * (1 - kChanceExcess / excess));
    outputs += usual * above[bin];
    law.adds_outputs_ = net_outputs > outputs / 2;
    clearest = std::max(clearest, excess);
    first = std::min(first, bin);
    end = bin + 1;
  }
  if (clearest < kClearExcess || !(law.usual_per_us_ > 0)) return std::nullopt;
  const auto highest = static_cast<int>(std::ranges::max_element(above) - above.begin());
  if (BinStart(highest) >= kLeastWideLag) SmoothIfWide(sums, first, end, above);
  for (int bin = 0; bin < kLagBins; ++bin) {
    law.outputs_before_[bin] = static_cast<float>(law.outputs_per_input_);
    if (above[bin] == 0) continue;
    if (law.end_ == 0) law.first_ = BinStart(std::max(bin - 1, 0));
    law.end_ = BinStart(std::min(bin + 2, kLagBins));
    law.log_ratios_[bin + 1] = std::log1p(above[bin]);
    law.outputs_per_input_ += law.usual_per_us_ * BinWidth(bin) * above[bin];
  }
  if (law.end_ == 0) return std::nullopt;
  law.log_ratios_[0] = law.log_ratios_[1];
  const auto peak = std::max_element(law.log_ratios_.begin() + 1, law.log_ratios_.end());
  law.likeliest_ = BinMiddle(static_cast<int>(peak - law.log_ratios_.begin()) - 1);
  return law;
}

double LagLaw::OutputsBefore(Offset lag) const { return outputs_before_[BinOf(std::min(lag, kUncut - 1))]; }

float LagLaw::ScoreAmong(Offset lag, Offset hold, std::span<const Offset> earlier,
                         double inputs_per_us) const {
  const auto caused = [&](Offset after) { return std::expm1(LogRatio(after)); };
  const double explained =
      std::min(inputs_per_us * outputs_per_input_ / usual_per_us_, 1 - kLeastUnexplained);
  double others = 1 - explained * (1 - OutputsBefore(std::max(lag, 0)) / outputs_per_input_);
  for (const Offset before : earlier) others += caused(before + lag);
  return static_cast<float>(std::log((others + caused(lag - hold)) / (others + caused(lag))));
}

// Twice the squared Hellinger distance between the held and the usual Poisson process. For a weak signal that
// is the expected score, and for a perfect one it is about what the odds let a mark win.
double LagLaw::Information(Offset hold, Offset cut) const {
  const auto root = [&](Offset lag) {
    const float ratio = Before(cut, lag);
    return ratio == 0 ? 1 : std::exp(ratio / 2);
  };
  double sum = 0;
  for (int bin = 0; BinStart(bin) < std::min(end_, cut); ++bin) {
    const Offset lag = BinMiddle(bin);
    const double here = root(lag);
    sum += BinWidth(bin) * std::pow(here - root(lag + hold), 2);
    if (lag < hold) sum += BinWidth(bin) * std::pow(here - 1, 2);
  }
  return 2 * usual_per_us_ * std::exp(LogRatio(cut)) * sum;
}

}  // namespace ripplemap
