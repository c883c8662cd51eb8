#include "engine/pulse/trace_counts.h"

#include <algorithm>
#include <cmath>

#include "engine/pulse/held_answer.h"
#include "engine/pulse/slots.h"

namespace ripplemap {
namespace {

// With fewer, the marks that can't have been swallowed decide the bet.
constexpr double kFewestUnsure = 0.2;  // of the prompt shams
constexpr double kStopsIfAwaited = 0.93;
constexpr double kFewestFalseStops = 0.05;
constexpr double kMostFalseStops = 0.7;
constexpr double kShownAt = 5;

}  // namespace

void TraceCounts::Add(const HeldAnswer& trial) {
  if (trial.marked != 0) return;
  const float prompt = trial.prompt != 0 ? 1 : 0;
  prompt_ += prompt;
  for (size_t i = 0; i < steps_.size(); ++i) {
    const auto bit = [i](uint8_t bits) { return static_cast<float>(bits >> i & 1); };
    steps_[i].unsure += prompt * bit(trial.steps.unsure);
    steps_[i].slow += bit(trial.steps.slow);
    steps_[i].stopped += prompt * bit(trial.steps.stopped);
    steps_[i].went_on += bit(trial.steps.went_on);
  }
}

TraceCounts& TraceCounts::operator+=(const TraceCounts& other) { return *this = Added(*this, other); }

bool TraceCounts::StepsAreShown() const {
  return prompt_ > 0 && std::ranges::all_of(steps_, [&](const Step& step) {
           // Without a wait, a hold seems to stop the work only if it makes a slow step look prompt.
           const double by_chance =
               std::clamp((step.slow + 1.0) / (step.slow + prompt_ + 2), kFewestFalseStops, kMostFalseStops);
           const double evidence = step.stopped * std::log(kStopsIfAwaited / by_chance) +
                                   step.went_on * std::log((1 - kStopsIfAwaited) / (1 - by_chance));
           return step.unsure < kFewestUnsure * prompt_ || evidence >= kShownAt;
         });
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
