// The size of an effect, from trials that each give a noisy part of it and an exposure.
#pragma once

#include "proto/evidence.pb.h"

namespace ripplemap {

// Sums over trials whose `effect` has the mean of `exposure` times one unknown ratio.
class EffectSums {
 public:
  EffectSums() = default;
  // Throws Error if `stored` is malformed.
  explicit EffectSums(const pb::Effect& stored);

  void Add(double effect, double exposure) {
    effect_ += effect;
    exposure_ += exposure;
    effect_squares_ += effect * effect;
    products_ += effect * exposure;
    exposure_squares_ += exposure * exposure;
    exposed_ += exposure > 0 ? 1 : 0;
  }
  // This can only widen the bounds.
  void AddSquares(double squares) { effect_squares_ += squares; }
  EffectSums& operator+=(const EffectSums& other);
  // No later trial's effect may be farther from 0 than this, until the next call.
  void Limit(double effect);
  void LimitExposure(double exposure);
  void Store(pb::Effect& out) const;

  double exposure() const { return exposure_; }
  double exposed() const { return exposed_; }  // trials
  double ratio() const { return exposure_ > 0 ? effect_ / exposure_ : 0; }
  // Of ratio(), by the normal approximation.
  double Variance() const;
  // By how many standard errors ratio() is above `margin`.
  double Exceeds(double margin) const;

  // The logs of e-values against "the ratio is at least this" and "at most this". They hold at all times at
  // once, by Fan's inequality: this is an empirical Bernstein confidence sequence.
  double EvidenceBelow(double ratio) const { return Evidence(ratio, -1); }
  // The true ratio is ever beyond one of these with a chance of at most `error`. Infinite while there is too
  // little to tell.
  double Low(double error) const { return Bound(error, 1); }
  double High(double error) const { return Bound(error, -1); }

 private:
  double SquaresAround(double ratio) const;
  double Evidence(double ratio, double side) const;
  double Bound(double error, double side) const;

  double effect_ = 0;
  double exposure_ = 0;
  double effect_squares_ = 0;
  double products_ = 0;
  double exposure_squares_ = 0;
  double exposed_ = 0;
  double largest_effect_ = 0;
  double largest_exposure_ = 0;
};

}  // namespace ripplemap
