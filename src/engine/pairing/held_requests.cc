#include "engine/pairing/held_requests.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

constexpr size_t kFewestToBet = 16;
constexpr float kShareEarly = 0.1;  // of the answers that do wait
constexpr float kSlackUs = 200;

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
  if (held_us == 0 || !CanBet()) return 0;
  const float shift = static_cast<float>(held_us) - kSlackUs;
  const float due = unheld_.Quantile(kShareEarly) + shift;
  const auto late = std::ranges::count_if(unheld_.values(), [&](float other) { return other >= due; });
  const float by_chance =
      std::min(static_cast<float>(late + 1) / static_cast<float>(unheld_.size() + 1), 1 - kShareEarly);
  const float won = std::log(latency >= due ? (1 - kShareEarly) / by_chance : kShareEarly / (1 - by_chance));
  // No single stall may decide it.
  return std::min(won, kShownAt / 2);
}

}  // namespace ripplemap
