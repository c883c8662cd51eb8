#include "engine/pulse/latency_law.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "engine/pulse/slots.h"

namespace ripplemap {
namespace {

using Curve = LatencyLaw::Curve;
constexpr int kBins = LatencyLaw::kBins;

constexpr float kHoldMs = (kPulseHoldUs + 100) / kMillisecond;  // timers run a little late
constexpr float kShareHeld = 0.5;
constexpr float kLargestRatio = 30;
constexpr double kGrowthBetweenFits = 1.8;
constexpr double kMostCounted = 50'000;  // then the counts are halved, so that the law follows a change
constexpr double kSlowest = 0.03;        // the share whose excess is cut short

// A finer curve must beat a smoother one by about this many standard errors.
constexpr double kWorthLessSmoothing = 0.5;

struct Shift {
  float holds;
  float share;
};
// A request may meet several holds, or a part of one behind a parallel call.
constexpr std::array<Shift, 6> kShifts = {
    {{0.5, 0.15}, {0.9, 0.25}, {1, 0.25}, {1.1, 0.25}, {2, 0.07}, {3, 0.03}}};

// Bins are even in the logarithm of the time plus this, as the bits of a float nearly are.
constexpr float kKneeMs = 4;
constexpr int kDroppedBits = 18;
constexpr int kBitsOfOne = std::bit_cast<int>(1.F);
float PlaceOf(float ms) {
  const auto bits = static_cast<float>(std::bit_cast<int>(1 + std::max(ms, 0.F) / kKneeMs) - kBitsOfOne);
  return std::min<float>(bits / (1 << kDroppedBits), kBins - 1);
}
int BinOf(float ms) { return static_cast<int>(PlaceOf(ms)); }
float EdgeOf(int bin) { return kKneeMs * (std::bit_cast<float>(kBitsOfOne + (bin << kDroppedBits)) - 1); }
float WidthOf(int bin) { return EdgeOf(bin + 1) - EdgeOf(bin); }
float MiddleOf(int bin) { return EdgeOf(bin) + WidthOf(bin) / 2; }

float ValueAt(const Curve& curve, float ms) {
  const float place = std::max(PlaceOf(ms) - 0.5F, 0.F);
  const auto bin = static_cast<int>(place);
  return curve[bin] + (curve[bin + 1] - curve[bin]) * (place - static_cast<float>(bin));
}

// Reads a curve at each bin's middle, moved by some time.
class Mover {
 public:
  explicit Mover(float by_ms) {
    for (int bin = 0; bin < kBins; ++bin) {
      const float ms = MiddleOf(bin) + by_ms;
      const float place = std::max(PlaceOf(ms) - 0.5F, 0.F);
      const float upper = place - std::floor(place);
      if (ms > 0) taps_[bin] = {static_cast<int>(place), 1 - upper, upper};
    }
  }

  float operator()(const Curve& curve, int bin) const {
    const auto [from, lower, upper] = taps_[bin];
    return lower * curve[from] + upper * curve[from + 1];
  }

 private:
  struct Tap {
    int from = 0;
    float lower = 0;
    float upper = 0;
  };
  std::array<Tap, kBins> taps_;
};

// One for each of kShifts.
std::vector<Mover> MoversBack() {
  std::vector<Mover> movers;
  for (const Shift& shift : kShifts) movers.emplace_back(-shift.holds * kHoldMs);
  return movers;
}

// Three passes of a moving average are nearly a Gaussian's. They leave nothing from the bin `used` on.
Curve Density(Curve counts, int reach, int used) {
  for (int pass = 0; pass < 3 && reach > 0; ++pass) {
    std::array<double, kBins + 1> sums;
    double sum = sums[0] = 0;
    for (int bin = 0; bin < used; ++bin) sums[bin + 1] = sum += counts[bin];
    for (int bin = 0; bin < used; ++bin) {
      const int first = std::max(0, bin - reach);
      const int end = std::min(kBins, bin + reach + 1);
      counts[bin] = static_cast<float>(sums[std::min(end, used)] - sums[first]) /
                    (EdgeOf(end) - EdgeOf(first)) * WidthOf(bin);
    }
  }
  for (int bin = 0; bin < kBins; ++bin) counts[bin] /= WidthOf(bin);
  return counts;
}

Curve LogRatio(const Curve& counts, int reach) {
  static const std::vector<Mover> movers = MoversBack();
  int used = kBins;
  while (used > 0 && counts[used - 1] == 0) --used;
  used = std::min(kBins, used + 3 * reach);
  const Curve usual = Density(counts, reach, used);
  Curve log_ratio{};
  const int last = BinOf(EdgeOf(used + 1) + kShifts.back().holds * kHoldMs);
  for (int bin = 0; bin <= last; ++bin) {
    float shifted = 0;
    for (size_t i = 0; i < kShifts.size(); ++i) shifted += kShifts[i].share * movers[i](usual, bin);
    if (shifted == usual[bin]) continue;  // far from all times
    const float half_a_request = 0.5F / (static_cast<float>(2 * reach + 1) * WidthOf(bin));
    const float ratio = std::min((shifted + half_a_request) / (usual[bin] + half_a_request), kLargestRatio);
    log_ratio[bin] = std::log(1 - kShareHeld + kShareHeld * ratio);
  }
  return log_ratio;
}

float MeanOver(const Curve& counts, const auto& value_of_bin) {
  float sum = 0;
  float count = 1e-9;
  for (int bin = 0; bin < kBins; ++bin) {
    if (counts[bin] == 0) continue;
    sum += counts[bin] * value_of_bin(bin);
    count += counts[bin];
  }
  return sum / count;
}

Curve Centred(Curve curve, const Curve& counts) {
  const float mean = MeanOver(counts, [&](int bin) { return curve[bin]; });
  for (float& value : curve) value -= mean;
  return curve;
}

float MeanAfterHold(const Curve& score, const Curve& counts) {
  static const Mover by_a_hold(kHoldMs);
  return MeanOver(counts, [&](int bin) { return by_a_hold(score, bin); });
}

}  // namespace

void LatencyLaw::Learn(const Remainder& remainder) {
  halves_[learned_++ % 2][BinOf(remainder.time / kMillisecond)] += remainder.weight;
  calls_ms_ += remainder.weight * std::min(remainder.call_time / kMillisecond, longest_ms_);
  taken_off_ms_ += remainder.weight * remainder.taken_off() / kMillisecond;
  counted_ += remainder.weight;
}

// The one with which each half best detects a shift of the other.
int LatencyLaw::ChooseSmoothing() const {
  int best = 0;
  double most = -std::numeric_limits<double>::infinity();
  for (const int reach : {16, 8, 4, 2, 1, 0}) {
    if (fitted_ > 0 && (reach > 2 * reach_ + 1 || reach < reach_ / 2)) continue;
    double gained = 0;
    double squares = 1e-9;
    for (const int half : {0, 1}) {
      const Curve& other = halves_[1 - half];
      const Curve score = Centred(LogRatio(halves_[half], reach), other);
      gained += MeanAfterHold(score, other);
      squares += MeanOver(other, [&](int bin) { return score[bin] * score[bin]; });
    }
    // A score that is nearly certain gains nothing by being more so.
    const double power = gained / std::sqrt(squares + gained * gained / 20);
    if (power > most + kWorthLessSmoothing / std::sqrt(counted_))
      std::tie(most, best) = std::pair(power, reach);
  }
  return best;
}

void LatencyLaw::Refit(double fewest) {
  if (counted_ < std::max(fewest, fitted_ * kGrowthBetweenFits)) return;
  Curve all;
  for (int bin = 0; bin < kBins; ++bin) all[bin] = halves_[0][bin] + halves_[1][bin];
  reach_ = ChooseSmoothing();
  later_ = Centred(LogRatio(all, reach_), all);
  full_shift_ = std::max(0.F, MeanAfterHold(later_, all));

  int bin = kBins - 1;
  for (double slower = all[bin]; bin > 0 && slower <= kSlowest * counted_; slower += all[bin]) --bin;
  longest_ms_ = EdgeOf(bin + 1) + kShifts.back().holds * kHoldMs;
  mean_ms_ = MeanOver(all, [&](int each) { return std::min(MiddleOf(each), longest_ms_); });
  call_ms_ = static_cast<float>(calls_ms_ / counted_);
  usually_taken_off_ms_ = static_cast<float>(taken_off_ms_ / counted_);

  for (; counted_ > kMostCounted; counted_ /= 2, calls_ms_ /= 2, taken_off_ms_ /= 2) {
    for (Curve* counts : {&halves_.front(), &halves_.back()})
      std::ranges::transform(*counts, counts->begin(), [](float n) { return n / 2; });
  }
  fitted_ = counted_;
}

LatencyLaw::Reading LatencyLaw::Read(const Remainder& remainder) const {
  const float ms = remainder.time / kMillisecond;
  const float score = ValueAt(later_, ms);
  return {.score = score,
          .excess = std::min(ms, longest_ms_) - mean_ms_,
          .slower = std::min(remainder.call_time / kMillisecond, longest_ms_) - call_ms_,
          .later = std::min(remainder.taken_off() / kMillisecond - usually_taken_off_ms_,
                            usually_taken_off_ms_ + kShifts.back().holds * kHoldMs)};
}

}  // namespace ripplemap
