#include "engine/depends/lateness.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>

#include "engine/budget/trial.h"

namespace ripplemap {
namespace {

constexpr uint64_t kAddedBetweenSummaries = 8;
// A verdict is wrong at most once in this many tests. That bound is reached only where the times vary by much
// more than a hold, and few calls absorb a delay, so there that verdict takes more evidence.
constexpr float kOdds = 10;
constexpr float kOddsToAbsorbInNoise = 100;
constexpr float kMostMarks = 32;

float MeanOf(std::span<const float> logs) {
  float sum = 0;
  for (const float one : logs) sum += std::exp(one);
  return sum / static_cast<float>(logs.size());
}

}  // namespace

void Lateness::AddUnheld(Times times) {
  unheld_[added_++ % kKept] = times;
  // Summaries would be most of the work on a busy kind, so they grow rarer.
  const uint64_t between = std::clamp(std::bit_floor(added_ / 8), kAddedBetweenSummaries, 8 * kKept);
  if (added_ % between == 0) Summarize();
}

void Lateness::Summarize() {
  const size_t count = std::min<uint64_t>(added_, kKept);
  const auto sorted = [&](float Times::*time) {
    std::array<float, kKept> values{};
    std::ranges::transform(std::span(unheld_).first(count), values.begin(), time);
    std::ranges::sort(std::span(values).first(count));
    return values;
  };
  const auto spread = [count](const auto& values) { return values[3 * count / 4] - values[count / 4]; };
  const auto after_reply = sorted(&Times::after_reply);
  median_ = after_reply[count / 2];
  const float spread_after_call = spread(sorted(&Times::after_call));
  spread_ = std::min(spread(after_reply), spread_after_call);
  sharper_ = spread_after_call < spread(after_reply) ? &Times::after_call : &Times::after_reply;
}

void Lateness::AddMark(Times times, float held_us) {
  if (added_ < kAddedBetweenSummaries) return;
  const std::span unheld = std::span(unheld_).first(std::min<uint64_t>(added_, kKept));
  const auto quicker = std::ranges::count_if(
      unheld, [&](const Times& other) { return other.*sharper_ < times.*sharper_ + held_us / 2; });
  const float vote = 2 * static_cast<float>(quicker) / static_cast<float>(unheld.size()) - 1;
  for (size_t i = 0; i < kStakes.size(); ++i) {
    passing_[i] += std::log1p(kStakes[i] * vote);
    absorbing_[i] += std::log1p(-kStakes[i] * vote);
  }
  ++marks_;
  absorbs_ = MeanOf(absorbing_) >= (absorbs_ ? 1 : IsSharp() ? kOdds : kOddsToAbsorbInNoise);
}

void Lateness::Fade() {
  marks_ /= 2;
  for (float& wealth : passing_) wealth /= 2;
  for (float& wealth : absorbing_) wealth /= 2;
}

bool Lateness::Passes() const { return MeanOf(passing_) >= kOdds; }

bool Lateness::IsSharp() const { return spread_ < static_cast<float>(kLongestHoldUs); }

bool Lateness::IsUndecided() const {
  return marks_ < kMostMarks && IsSharp() && !Passes() && MeanOf(absorbing_) < kOdds;
}

}  // namespace ripplemap
