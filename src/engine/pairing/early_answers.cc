#include "engine/pairing/early_answers.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

constexpr size_t kFewestToBet = 16;
constexpr float kShareSought = 0.1;  // of the exchanges, that don't wait
constexpr float kShareEarly = 0.01;  // of those that do
constexpr float kSlackUs = 200;
constexpr float kFoundAt = 3.5;  // nats
constexpr float kRuledOutAt = 2;
constexpr float kMostNats = 15;

}  // namespace

void EarlyAnswers::Add(float time_us, uint16_t held_us) {
  if (held_us == 0) unheld_.Add(time_us);
  if (held_us == 0 || unheld_.size() < kFewestToBet) return;
  const auto share_below = [&](float limit) {
    const auto below = std::ranges::count_if(unheld_.values(), [&](float other) { return other < limit; });
    return static_cast<float>(below + 1) / static_cast<float>(unheld_.size() + 2);
  };
  const float lowest = unheld_.Quantile(kShareEarly) - kSlackUs;
  const float due = lowest + static_cast<float>(held_us);
  const float if_all = share_below(lowest);
  const float if_not = std::lerp(if_all, share_below(due), kShareSought);
  const float won = std::log(time_us < due ? if_not / if_all : (1 - if_not) / (1 - if_all));
  nats_ = std::clamp(nats_ + won, 0.F, kMostNats);
  nats_against_ = std::clamp(nats_against_ - won, -kMostNats, kRuledOutAt + kFoundAt);
  found_ = nats_ >= kFoundAt || (found_ && nats_ > 0);
}

bool EarlyAnswers::AreRuledOut() const { return nats_against_ >= kRuledOutAt; }

}  // namespace ripplemap
