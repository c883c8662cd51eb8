#include "mesh/arrivals/arrivals.h"

#include <cmath>
#include <limits>
#include <numbers>
#include <utility>

namespace ripplemesh {
namespace {

constexpr int kStairsPerSine = 256;

}  // namespace

SignalTrack::SignalTrack(std::optional<Signal> signal, uint64_t seed)
    : signal_(std::move(signal)), random_(seed) {}

SignalTrack::Stair SignalTrack::At(double time_s) {
  while (stair_.until_s <= time_s) stair_ = Next();
  return stair_;
}

SignalTrack::Stair SignalTrack::Next() {
  if (!signal_) return {1, std::numeric_limits<double>::infinity()};
  const double from_s = stair_.until_s;
  if (const auto* sine = std::get_if<Signal::Sine>(&signal_->shape)) {
    const double width_s = sine->period_s / kStairsPerSine;
    const double angle = 2 * std::numbers::pi * (from_s + width_s / 2) / sine->period_s;
    return {1 + sine->depth * std::sin(angle), from_s + width_s};
  }
  const auto& bursts = std::get<Signal::Bursts>(signal_->shape);
  on_ = !on_;
  const double mean_s = on_ ? bursts.mean_on_s : bursts.mean_off_s;
  return {on_ ? bursts.gain : 1, from_s + mean_s * random_.Exponential()};
}

uint32_t LoopsOf(const Client& client, uint32_t share, uint32_t shares) {
  if (client.arrivals != Client::Arrivals::kClosed) return client.rate > 0 ? 1 : 0;
  return client.users / shares + (share < client.users % shares ? 1 : 0);
}

Arrivals::Arrivals(const Client& client, uint32_t share, uint32_t shares, SignalTrack signal, uint64_t seed)
    : signal_(std::move(signal)),
      random_(seed),
      periodic_(client.arrivals == Client::Arrivals::kPeriodic),
      rate_(client.rate / shares),
      time_s_(periodic_ ? client.phase_ms / 1000 : 0),
      periods_to_wait_(static_cast<double>(share) / shares) {}

double Arrivals::Next() {
  // Waits until the rate, summed over time, has reached the gap.
  double gap = periodic_ ? std::exchange(periods_to_wait_, 1) : random_.Exponential();
  while (true) {
    const SignalTrack::Stair stair = signal_.At(time_s_);
    const double rate = rate_ * stair.gain;
    const double room = rate * (stair.until_s - time_s_);
    if (gap < room) return time_s_ += gap / rate;
    gap -= room;
    time_s_ = stair.until_s;
  }
}

}  // namespace ripplemesh
