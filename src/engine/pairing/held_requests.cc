#include "engine/pairing/held_requests.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

constexpr size_t kFewestToBet = 16;
constexpr float kShareEarly = 0.1;  // of the answers that do wait
constexpr float kSlackUs = 200;
constexpr float kMostNats = 15;

}  // namespace

Holds HoldsOn(const Channel& channel) {
  Holds holds;
  for (const std::vector<Trial>* trials : {&channel.trials, &channel.pulsed}) {
    for (const Trial& trial : *trials) {
      if (trial.coin.marked) holds[{trial.at, trial.name}] = trial.coin.held_us;
    }
  }
  return holds;
}

bool HeldRequests::CanBet() const { return unheld_.size() >= kFewestToBet; }

float HeldRequests::Add(Micros asked, Micros answered, uint16_t held_us) {
  const auto latency = static_cast<float>(answered - asked);
  if (held_us == 0) unheld_.Add(latency);
  // One late push to many subscribers must not win many bets.
  if (held_us == 0 || !CanBet() || asked < last_bet_) return 0;
  last_bet_ = answered;
  const float due = unheld_.Quantile(kShareEarly) + static_cast<float>(held_us) - kSlackUs;
  const auto late = std::ranges::count_if(unheld_.values(), [&](float other) { return other >= due; });
  const float by_chance =
      std::min(static_cast<float>(late + 1) / static_cast<float>(unheld_.size() + 1), 1 - kShareEarly);
  const float won = std::log(latency >= due ? (1 - kShareEarly) / by_chance : kShareEarly / (1 - by_chance));
  // No single stall may decide it.
  const float counted = std::min(won, kShownAt / 2);
  nats_ = std::clamp(nats_ + counted, -kMostNats, kMostNats);
  return counted;
}

}  // namespace ripplemap
