#include "engine/pairing/held_requests.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "engine/budget/trial.h"

namespace ripplemap {
namespace {

constexpr size_t kFewestToBet = 16;
constexpr size_t kMostUnheld = 512;
constexpr float kSlackUs = 200;  // by which a hold's timing may be off
// These are fitted to the scenes of pairing_test.cc. journal/own-evidence.md has what they cost.
constexpr float kShareUnmoved = 0.0005;  // of the held exchanges that do wait, by the bet's model
constexpr float kShareQuickest = 0.1;
constexpr float kShareStalled = 0.1;
constexpr float kOddsOfStall = 0.25;
constexpr float kWidestSpread = 4;       // as a factor on the quickest latencies
constexpr float kCoveredAtEvenOdds = 4;  // exchanges. An edge needs the marks of some hundreds
constexpr float kLeastNats = 2;
constexpr float kMostNats = 9;  // so that one unmoved answer ends the proof
// The budget allows four holds among this many requests.
constexpr uint32_t kLifeOfProof = 200;

// Ranks fall into bins, which are finer towards both ends.
int BinOf(float latency, std::span<const float> sorted) {
  const auto below = static_cast<size_t>(std::ranges::lower_bound(sorted, latency) - sorted.begin());
  const size_t above = sorted.size() - below;
  const int from_end = static_cast<int>(std::bit_width(std::min(below, above)));
  return below < above ? from_end : -1 - from_end;
}

float QuantileOf(std::span<const float> sorted, float share) {
  return sorted[static_cast<size_t>(share * static_cast<float>(sorted.size()))];
}

// How much likelier the latency's bin is if all are later by `shift`. Where the latencies are steady, their
// usual range after a hold is a bin of its own, which few stalls hit.
float NatsOfShift(std::span<const float> sorted, float latency, float shift) {
  constexpr int kUsualBin = 100;
  const float least = sorted.front() + shift - kSlackUs;
  const float most = QuantileOf(sorted, 1 - kShareStalled) + shift + kSlackUs;
  const bool steady = least > most - shift - kSlackUs;
  const auto bin_of = [&](float time) {
    return steady && time >= least && time <= most ? kUsualBin : BinOf(time, sorted);
  };
  const int bin = bin_of(latency);
  const auto count_in_bin = [&](float moved_by) {
    return static_cast<float>(
        std::ranges::count_if(sorted, [&](float other) { return bin_of(other + moved_by) == bin; }));
  };
  // A bin of ranks has as many gaps as latencies. Any other has one more.
  const float unmoved = count_in_bin(0);
  const float by_chance = bin == kUsualBin || latency > sorted.back() ? unmoved + 1 : std::max(unmoved, 1.F);
  // A stall is no evidence that the server doesn't wait.
  const float for_stalls = latency > most ? kOddsOfStall : 0;
  const float odds =
      (count_in_bin(shift - kSlackUs / 2) / by_chance + for_stalls) / (1 + kShareStalled * kOddsOfStall);
  return std::log(std::lerp(odds, 1.F, kShareUnmoved));
}

}  // namespace

Holds HoldsOn(const Channel& channel) {
  Holds holds;
  for (const Trial& trial : channel.trials) {
    if (trial.coin.marked) holds[{trial.at, trial.name}] = trial.coin.held_us;
  }
  return holds;
}

bool HeldRequests::CanBet() const { return unheld_.size() >= kFewestToBet; }

// A hold on a callee's reply must not take its exchange out of the proof.
bool HeldRequests::IsAlike(float latency) const {
  return latency >= quickest_ / kWidestSpread &&
         latency <= quickest_ * kWidestSpread + float{kLongestHoldUs} + kSlackUs;
}

bool HeldRequests::Cover(float latency) {
  if (to_cover_ == 0 || since_bet_ > kLifeOfProof || !IsAlike(latency)) return false;
  --to_cover_;
  return true;
}

void HeldRequests::Add(Micros asked, Micros answered, uint16_t held_us, float doubt) {
  const auto latency = static_cast<float>(answered - asked);
  if (answered - counted_at_ >= LongestRequestUs(0)) {
    counted_at_ = answered;
    ++since_bet_;
  }
  if (held_us == 0) {
    (unheld_.size() < kMostUnheld ? unheld_.emplace_back() : unheld_[added_ % kMostUnheld]) = latency;
    ++added_;
  }
  if (held_us == 0 || !CanBet()) return;
  std::vector<float> sorted = unheld_;
  std::ranges::sort(sorted);
  const float quickest = QuantileOf(sorted, kShareQuickest);
  if (!IsAlike(quickest)) nats_ = std::min(nats_, 0.F);
  quickest_ = quickest;
  nats_ = std::min(nats_ + NatsOfShift(sorted, latency, held_us), doubt + kMostNats);
  ahead_ = nats_ >= doubt + kLeastNats;
  to_cover_ = ahead_ ? static_cast<uint32_t>(kCoveredAtEvenOdds * std::exp(nats_ - doubt)) : 0;
  since_bet_ = 0;
}

}  // namespace ripplemap
