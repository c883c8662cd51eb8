#include "engine/pulse/trace_counts.h"

#include <algorithm>
#include <cmath>

#include "engine/pulse/slots.h"

namespace ripplemap {
namespace {

// With fewer, the shorter chains decide the bet.
constexpr double kFewestToReach = 0.5;  // of the prompt shams
constexpr double kStopsIfAwaited = 0.93;
constexpr double kFewestFalseStops = 0.05;
constexpr double kMostFalseStops = 0.7;
constexpr double kShownAt = 5;

}  // namespace

void TraceCounts::Add(const HeldAnswer& trial) {
  if (trial.marked != 0 || trial.repeated()) return;
  const float whole = trial.steps.lost == 0 ? 1 : 0;
  clear_ += trial.mistakable() ? 0 : whole;
  if (trial.prompt == 0) return;
  prompt_ += whole;
  clear_and_prompt_ += trial.mistakable() ? 0 : whole;
  for (size_t i = 0; i < trial.step_count(); ++i) {
    if ((trial.steps.lost & ~(1U << i)) != 0) continue;
    const auto bit = [i](uint8_t bits) { return static_cast<float>(bits >> i & 1); };
    steps_.at(i) = Added(steps_.at(i), {.reached = whole,
                                        .lagging = bit(trial.steps.lagging),
                                        .stopped = whole * bit(trial.steps.stopped),
                                        .went_on = bit(trial.steps.went_on)});
  }
}

TraceCounts& TraceCounts::operator+=(const TraceCounts& other) { return *this = Added(*this, other); }

bool TraceCounts::StepsAreShown() const {
  return prompt_ > 0 && std::ranges::all_of(steps_, [&](const Step& step) {
           // Without a wait, a hold seems to stop the work only if it makes a lagging step look prompt.
           const double by_chance = std::clamp((step.lagging + 1.0) / (step.lagging + prompt_ + 2),
                                               kFewestFalseStops, kMostFalseStops);
           const double evidence = step.stopped * std::log(kStopsIfAwaited / by_chance) +
                                   step.went_on * std::log((1 - kStopsIfAwaited) / (1 - by_chance));
           return step.reached < kFewestToReach * prompt_ || evidence >= kShownAt;
         });
}

bool TraceCounts::RequestsAreKnown() const {
  constexpr float kFewest = 8;
  constexpr float kLeastShareOfPrompt = 0.02;
  constexpr float kLeastShareOfClear = 0.15;
  return clear_and_prompt_ >= std::max({kFewest, kLeastShareOfPrompt * prompt_, kLeastShareOfClear * clear_});
}

std::string TraceCounts::Packed() const {
  std::string bytes(reinterpret_cast<const char*>(this), sizeof *this);
  bytes.erase(bytes.find_last_not_of('\0') + 1);
  return bytes;
}

TraceCounts TraceCounts::Unpack(std::string_view bytes) {
  FloatsOf<TraceCounts> counts{};
  if (bytes.size() > sizeof counts) return {};
  bytes.copy(reinterpret_cast<char*>(counts.data()), bytes.size());
  const auto is_count = [](float count) { return count >= 0 && std::isfinite(count); };
  return std::ranges::all_of(counts, is_count) ? std::bit_cast<TraceCounts>(counts) : TraceCounts();
}

}  // namespace ripplemap
