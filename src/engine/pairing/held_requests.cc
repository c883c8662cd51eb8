#include "engine/pairing/held_requests.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace ripplemap {
namespace {

constexpr size_t kFewestToBet = 16;
constexpr float kShareEarly = 0.1;  // of the answers that do wait
// With more, a mix of exchanges that wait and that don't would win too often.
constexpr float kShareUnmoved = 0.0005;
constexpr float kSlackUs = 200;
constexpr float kMostNats = 15;

// Ranks fall into bins, which are finer towards both ends.
int BinOf(float latency, std::span<const float> sorted) {
  const auto below = static_cast<size_t>(std::ranges::lower_bound(sorted, latency) - sorted.begin());
  const size_t above = sorted.size() - below;
  const int from_end = static_cast<int>(std::bit_width(std::min(below, above)));
  return below < above ? from_end : -1 - from_end;
}

// How much likelier the latency's rank is if all are later by `shift`. Where they spread widely, this gains
// several times as fast as a bet on one threshold.
float NatsOfShift(std::span<const float> unheld, float latency, float shift) {
  std::vector<float> sorted(unheld.begin(), unheld.end());
  std::ranges::sort(sorted);
  const int bin = BinOf(latency, sorted);
  const auto count_in_bin = [&](float moved_by) {
    const auto is_in_bin = [&](float other) { return BinOf(other + moved_by, sorted) == bin; };
    return static_cast<float>(std::ranges::count_if(sorted, is_in_bin) + (latency > sorted.back() ? 1 : 0));
  };
  return std::log(std::lerp(count_in_bin(shift) / count_in_bin(0), 1.F, kShareUnmoved));
}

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
  const float shift = static_cast<float>(held_us) - kSlackUs;
  const float due = unheld_.Quantile(kShareEarly) + shift;
  const auto late = std::ranges::count_if(unheld_.values(), [&](float other) { return other >= due; });
  const float by_chance =
      std::min(static_cast<float>(late + 1) / static_cast<float>(unheld_.size() + 1), 1 - kShareEarly);
  const float won = std::log(latency >= due ? (1 - kShareEarly) / by_chance : kShareEarly / (1 - by_chance));
  // No single stall may decide it.
  nats_ = std::clamp(nats_ + std::min(NatsOfShift(unheld_.values(), latency, shift), kShownAt / 2),
                     -kMostNats, kMostNats);
  return std::min(won, kShownAt / 2);
}

}  // namespace ripplemap
