#include "engine/drives/clock_fit.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

constexpr double Square(double x) { return x * x; }

// Crystals are made to within this many parts in a million.
constexpr double kUsualDrift = 100;
// How far a clock that NTP steers may wander from its line in a second: in microseconds, and in its drift.
constexpr double kOffsetWander = 10;
constexpr double kDriftWander = 1;
// The error of one stamp is first taken to be that of a tick of 1 ms, and is then learned over so many
// stamps.
constexpr double kFirstNoise = 400;
constexpr double kLeastNoise = 50;
constexpr double kStampsOfNoise = 32;
constexpr double kFarOff = 4;  // standard errors
constexpr int kMissesOfStep = 3;
constexpr Micros kSureFor = kMinute;
constexpr double kFarthest = kMinute;

}  // namespace

void ClockFit::Restart(Micros at, Offset ahead) {
  noise_ = std::max(noise_, Square(kFirstNoise));
  at_ = at;
  offset_ = ahead;
  offset_doubt_ = noise_;
  drift_doubt_ = Square(kUsualDrift);
  shared_doubt_ = 0;
  misses_ = 0;
}

void ClockFit::Add(Micros at, Offset ahead) {
  if (at_ == 0) return Restart(at, ahead);
  const double seconds = std::max(static_cast<double>(at - at_) / kSecond, 0.0);
  const double expected = offset_ + drift_ * seconds;
  const double shared = shared_doubt_ + drift_doubt_ * seconds;
  const double doubt = offset_doubt_ + (shared_doubt_ + shared + Square(kOffsetWander)) * seconds;
  const double error = ahead - expected;
  const double variance = doubt + noise_;
  const double most = Square(kFarOff) * variance;
  const double shown = std::min(Square(error), most) * noise_ / variance;
  const double noise = std::max(noise_ + (shown - noise_) / kStampsOfNoise, Square(kLeastNoise));
  if (Square(error) <= most) {
    at_ = std::max(at, at_);
    offset_ = expected + error * doubt / variance;
    drift_ += error * shared / variance;
    offset_doubt_ = doubt * noise_ / variance;
    shared_doubt_ = shared * noise_ / variance;
    drift_doubt_ += Square(kDriftWander) * seconds - Square(shared) / variance;
    misses_ = 0;
  } else if (++misses_ == kMissesOfStep) {
    Restart(at, ahead);
  }
  noise_ = noise;
}

bool ClockFit::IsSure(Micros at) const { return at_ != 0 && misses_ == 0 && at - at_ < kSureFor; }

Offset ClockFit::AheadAt(Micros at) const {
  if (at_ == 0) return 0;
  const double ahead = offset_ + drift_ * static_cast<double>(at - at_) / kSecond;
  return static_cast<Offset>(std::clamp(ahead, -kFarthest, kFarthest));
}

}  // namespace ripplemap
