// Finds the average of some counts since their last change. journal/request-rates.md has what it costs.
#pragma once

#include <optional>
#include <span>

#include "engine/span/beat.h"
#include "plumbing/base/time.h"

namespace ripplemap {

inline constexpr float kBeatSeconds = static_cast<float>(kSpansOfBeat * kSpanLength) / kSecond;
// A smaller change is none. Rounding to two digits adds up to 5%.
inline constexpr float kLeastChange = 0.06F;

struct Average {
  float count = 0;
  float seconds = 0;

  float per_s() const { return seconds > 0 ? count / seconds : 0; }
  // First forgets what is beyond `memory_s`.
  void Add(Average more, float memory_s);
};

struct SteadyAverage : Average {
  bool changed = false;  // so it rests on the newest beats alone
  bool sure = false;     // enough to be shown
};

// `beats` has the newest count first, and `older` is from before them all. `scatter` is the usual variance of
// a beat's count, as a multiple of that of random arrivals.
SteadyAverage SinceLastChange(std::span<const float> beats, Average older, float scatter);

// What the beats say of that variance, or nothing if they are too few. Their changes count for little.
std::optional<float> ScatterOf(std::span<const float> beats);

}  // namespace ripplemap
