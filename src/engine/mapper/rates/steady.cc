#include "engine/mapper/rates/steady.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace ripplemap {
namespace {

constexpr float kDeviations = 3.7F;
constexpr float kLeastCount = 30;
// An average of this many random arrivals is good to 4%, and one of this many to 2%.
constexpr float kFairCount = 625;
constexpr float kAmpleCount = 2500;
// Estimates of scatter are themselves off by up to this factor.
constexpr float kScatterSlack = 4;

Average Sum(std::span<const float> beats, Average older = {}) {
  return {std::accumulate(beats.begin(), beats.end(), older.count),
          older.seconds + static_cast<float>(beats.size()) * kBeatSeconds};
}

// Uneven parts can have an even sum, as when a connection goes from one replica to another.
float ScatterToAllow(std::span<const float> beats, float usual) {
  // Only a timer makes two such large counts agree, however often its pace has changed before.
  if (beats.size() > 1 && beats[0] >= kAmpleCount && std::abs(beats[0] - beats[1]) <= 1)
    usual = std::min(usual, 1.0F);
  if (usual <= 1) return std::min(kScatterSlack * usual, 1.0F);
  const float own = ScatterOf(beats).value_or(usual);
  if (std::min(own, usual) <= kScatterSlack) return 1;
  return own * kScatterSlack * kScatterSlack < usual ? own : usual;
}

// How many of the beats come after the clearest change, or 0 if chance explains them all.
size_t FindChange(std::span<const float> beats, Average older, float scatter) {
  const Average all = Sum(beats, older);
  size_t after = 0;
  float clearest = kDeviations * kDeviations * scatter;
  float count = 0;
  for (size_t size = 1; size <= beats.size(); ++size) {
    count += beats[size - 1];
    const float share = static_cast<float>(size) * kBeatSeconds / all.seconds;
    const float variance = all.count * share * (1 - share);
    const float miss = std::abs(count - share * all.count);
    // Even a timer's calls fall on either side of a beat's end.
    if (miss <= std::max(1.0F, kLeastChange * variance)) continue;
    const float clarity = (miss - 1) * (miss - 1) / std::max(variance, 1.0F);
    if (clarity <= clearest) continue;
    clearest = clarity;
    after = size;
  }
  return after;
}

}  // namespace

void Average::Add(Average more, float memory_s) {
  const float kept = seconds > memory_s ? memory_s / seconds : 1;
  count = count * kept + more.count;
  seconds = seconds * kept + more.seconds;
}

std::optional<float> ScatterOf(std::span<const float> beats) {
  constexpr float kTooFewToTell = 8;
  constexpr float kMeanOverMedian = 2.2F;  // of a normal variable's square
  if (beats.size() < 4) return std::nullopt;
  absl::InlinedVector<float, 16> steps;
  for (size_t i = 1; i < beats.size(); ++i) {
    const float both = beats[i] + beats[i - 1];
    const float step = std::abs(beats[i] - beats[i - 1]);
    steps.push_back(both < kTooFewToTell ? 1 / kMeanOverMedian : step <= 1 ? 0 : step * step / both);
  }
  auto* const median = steps.begin() + (steps.size() - 1) / 2;
  std::ranges::nth_element(steps, median);
  return kMeanOverMedian * *median;
}

SteadyAverage SinceLastChange(std::span<const float> beats, Average older, float scatter) {
  scatter = ScatterToAllow(beats, scatter);
  bool changed = false;
  bool mixed = false;  // the change may have fallen within the oldest beat that is left
  while (const size_t after = FindChange(beats, older, scatter)) {
    mixed = !changed || after + 1 < beats.size();
    changed = true;
    beats = beats.first(after);
    older = {};
  }
  if (mixed && beats.size() > 1) {
    const float others = Sum(beats.first(beats.size() - 1)).per_s() * kBeatSeconds;
    mixed = std::abs(beats.back() - others) > std::max(1.0F, kLeastChange / 2 * others);
  }
  const Average recent = Sum(beats.first(beats.size() - mixed));
  // What is older serves only to make up an ample count, since it may hide a small change.
  const float wanted = std::max(kAmpleCount * std::max(scatter, 1.0F) - recent.count, 0.0F);
  if (!beats.empty()) older.Add(recent, older.count > wanted ? wanted / older.per_s() : older.seconds);

  const bool is_ample = older.count >= kAmpleCount * scatter;
  const bool is_long = older.seconds >= (changed && !is_ample ? 3 : 2) * kBeatSeconds;
  const float least = scatter > kScatterSlack ? kFairCount * scatter : kLeastCount;
  return {older, changed, is_long && older.count >= least};
}

}  // namespace ripplemap
