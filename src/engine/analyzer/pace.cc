#include "engine/analyzer/pace.h"

#include <algorithm>
#include <numbers>
#include <utility>

#include "plumbing/base/time.h"

namespace ripplemap {

void Pace::Add(Offset gap, float beside, float beside_other) {
  if (other_gap_ != kNever) {
    in_step_.Add(beside - beside_other);
    sightings_ += beside;
  }
  if (beside > 0) other_gap_ = gap;
}

bool Pace::kept() const {
  constexpr float kLeastInStep = 0.3F;
  return in_step_.Above(kSignificant) && in_step_.sum > kLeastInStep * sightings_;
}

void Steadiness::Add(Offset duration, Offset after_end) {
  if (duration_ == kNever) {
    duration_ = duration;
    after_end_ = after_end;
    return;
  }
  const Offset change = after_end - after_end_;
  steadier_.Add(std::abs(change) < std::abs(change + duration - std::exchange(duration_, kNever)) ? 1 : -1);
}

bool Steadiness::after_end() const {
  // Only replies that fit are seen, which alone makes their lags seem a little steadier.
  constexpr float kLeastLead = 0.4F;
  return steadier_.Above(kSignificant) && steadier_.sum > kLeastLead * steadier_.squares;
}

// Timers tick in whole milliseconds. The beat counts only beyond what the requests' own arrivals explain.
void Beat::Add(Offset arrival, Offset start, float weight) {
  const auto phase = [](Offset time) {
    return std::cos(2 * std::numbers::pi_v<float> * static_cast<float>(time % kMillisecond) / kMillisecond);
  };
  if (start_ != kNever && arrival != arrival_) {
    const Offset starts_apart = start - start_;
    const Offset arrivals_apart = arrival - arrival_;
    beat_.Add(weight * (phase(starts_apart) - phase(starts_apart - arrivals_apart) * phase(arrivals_apart)));
    weights_ += weight;
  }
  start_ = start;
  arrival_ = arrival;
}

bool Beat::found() const {
  constexpr float kLeastBeat = 0.15F;
  return beat_.Above(2) && beat_.sum > kLeastBeat * weights_;
}

}  // namespace ripplemap
