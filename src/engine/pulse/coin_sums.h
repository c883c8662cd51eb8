#pragma once

#include <algorithm>

#include "engine/stats/effect.h"

namespace ripplemap {

// What marks add to a slot's value, by the marked slots against the shams.
//
// A bound must allow for the outliers that the few marked slots have happened to miss. The shams are many,
// and show how much those would add to the squares. So Limit() need cover only what holds can do, and not the
// noise.
class CoinSums {
 public:
  void Limit(double effect, double exposure) {
    sums_.Limit(effect);
    sums_.LimitExposure(exposure);
  }
  void AddMark(double value, double exposure) {
    sums_.Add(value, exposure);
    missed_squares_ -= value * value;
  }
  // The exposure is that of a sham, which is usually 0.
  void AddSham(double chance, double value, double exposure = 0) {
    const double odds = chance / (1 - chance);
    sums_.Add(-odds * value, -odds * exposure);
    missed_squares_ += odds * value * value;
  }
  CoinSums& operator+=(const CoinSums& other) {
    sums_ += other.sums_;
    missed_squares_ += other.missed_squares_;
    return *this;
  }

  EffectSums Sums() const {
    EffectSums sums = sums_;
    sums.AddSquares(std::max(missed_squares_, 0.0));
    return sums;
  }

  void serialize(auto& archive) { archive(sums_, missed_squares_); }

 private:
  EffectSums sums_;
  double missed_squares_ = 0;
};

}  // namespace ripplemap
