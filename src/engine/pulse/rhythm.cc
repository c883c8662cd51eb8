#include "engine/pulse/rhythm.h"

#include <kiss_fftr.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <memory>
#include <numeric>
#include <utility>

namespace ripplemap {
namespace {

constexpr int kSpansInWindow = 4;
constexpr size_t kBins = 32768;  // of 0.6 ms
constexpr double kBinUs = double{kSpansInWindow * kSpanLength} / kBins;
constexpr size_t kFrequencies = kBins / 2 + 1;
constexpr float kFade = 1 - 1.F / 360;  // two hours

// Bursts and clustered requests raise the power smoothly, so a line is measured against this many frequencies
// on each side. That leaves out those below 3 Hz, but a sharp slow rhythm has harmonics.
constexpr size_t kNeighbours = 64;
// Of a line's power, the least that falls on two adjacent frequencies.
constexpr double kLeastCaught = 0.8;
// The highest of so many frequencies is about four standard errors up by chance, and more after few windows.
constexpr double kStandsOut = 6;
constexpr double kTailOfOneWindow = 16;

// Above this frequency, 300 Hz, or below this share of the highest power, a line may be an alias of a
// harmonic.
constexpr double kHighestFundamental = 6000;
constexpr double kWeakestFundamental = 0.06;
constexpr int kLargestDenominator = 16;

std::vector<kiss_fft_cpx> Transform(const std::vector<float>& counts) {
  thread_local const std::unique_ptr<kiss_fftr_state, void (*)(void*)> plan(
      kiss_fftr_alloc(kBins, 0, nullptr, nullptr), std::free);
  std::vector<kiss_fft_cpx> waves(kFrequencies);
  kiss_fftr(plan.get(), counts.data(), waves.data());
  return waves;
}

// Whether both can be harmonics of one rhythm, given that each is known to half a step.
bool AreKin(double lower, double higher) {
  for (int parts = 1; parts <= kLargestDenominator; ++parts) {
    if (std::abs(std::remainder(higher, lower / parts)) <= (1 + higher / lower) / 2) return true;
  }
  return false;
}

}  // namespace

void Rhythm::Add(SpanId span, std::span<const float> times) {
  if (std::exchange(window_, span / kSpansInWindow) != span / kSpansInWindow) {
    AddWindow();
    times_.clear();
  }
  for (const float time : times)
    times_.push_back(static_cast<float>(span % kSpansInWindow * kSpanLength) + std::max(time, 0.F));
}

double Rhythm::TakeArrears() { return std::exchange(arrears_, 0); }

void Rhythm::AddWindow() {
  const auto count = static_cast<double>(times_.size());
  if (count == 0) return;
  windows_ = kFade * windows_ + 1;
  events_ = kFade * events_ + count;
  if (count == 1) return;
  const double pairs = count * (count - 1);
  pairs_ = kFade * pairs_ + pairs;
  variance_ = kFade * kFade * variance_ + pairs;

  std::vector<float> counts(kBins);
  for (const float time : times_) ++counts[static_cast<size_t>(time / kBinUs) % kBins];
  const std::vector<kiss_fft_cpx> waves = Transform(counts);
  power_.resize(kFrequencies);
  for (size_t i = 0; i < kFrequencies; ++i)
    power_[i] = kFade * power_[i] + waves[i].r * waves[i].r + waves[i].i * waves[i].i;
  const double earlier = seen_;
  FindLines();
  arrears_ += std::max(0.0, seen_ - earlier) * events_;
}

// A share q of the events that are all at one phase add q² to the power for each pair of events.
double Rhythm::ShareOf(double power) const { return std::sqrt(power / kLeastCaught / pairs_); }

void Rhythm::FindLines() {
  const double clear = kStandsOut * std::sqrt(2 * variance_) / events_ + kTailOfOneWindow / windows_;
  double around = std::accumulate(power_.begin() + 1, power_.begin() + 2 * kNeighbours + 1, 0.0);
  double highest = 0;
  std::vector<Line> lines;
  for (size_t i = kNeighbours; i + 2 < kFrequencies; ++i) {
    const double level = around / (2 * kNeighbours);
    const double both = power_[i] + power_[i + 1];
    const double excess = both - 2 * level;
    highest = std::max(highest, excess);
    if (excess > clear * level && power_[i + 1] >= power_[i - 1] && power_[i] > power_[i + 2])
      lines.push_back({.frequency = static_cast<double>(i) + power_[i + 1] / both, .power = excess});
    if (i + kNeighbours + 1 < kFrequencies)
      around += power_[i + kNeighbours + 1] - power_[i - kNeighbours + 1];
  }
  seen_ = std::min(1.0, ShareOfFamilies(lines));
  // A rhythm with only one event in a window makes no pair.
  hidden_ = std::min(1.0, std::hypot(ShareOf(highest), windows_ / events_));
}

// The shares of different rhythms add, but a rhythm's harmonics count once.
double Rhythm::ShareOfFamilies(std::span<const Line> lines) const {
  if (lines.empty()) return 0;
  const double highest = std::ranges::max(lines, {}, &Line::power).power;
  std::vector<Line> families;
  for (const Line& line : lines) {
    if (line.frequency > kHighestFundamental || line.power < kWeakestFundamental * highest) continue;
    const auto kin = std::ranges::find_if(
        families, [&](const Line& first) { return AreKin(first.frequency, line.frequency); });
    if (kin == families.end()) {
      families.push_back(line);
    } else {
      kin->power = std::max(kin->power, line.power);
    }
  }
  double share = 0;
  for (const Line& family : families) share += ShareOf(family.power);
  return std::max(share, ShareOf(highest));
}

}  // namespace ripplemap
