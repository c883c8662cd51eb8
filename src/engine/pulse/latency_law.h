#pragma once

#include <array>
#include <cstdint>

#include "engine/pulse/remainders.h"

namespace ripplemap {

// The usual times of some remainders, and what each time says about a hold further down.
// A wrong law costs power, and can't make a false claim likelier.
class LatencyLaw {
 public:
  static constexpr int kBins = 288;  // from 125 µs wide at the start, up to 2 s
  using Curve = std::array<float, kBins>;

  struct Reading {
    float score = 0;   // the log likelihood ratio of "some requests are held" to "none is", less its mean
    float excess = 0;  // milliseconds over the mean. The slowest few are cut short
    float slower = 0;  // the same for the call
    float later = 0;   // and for what was taken off
  };

  // Takes effect with a later Refit().
  void Learn(const Remainder& remainder);
  // Does nothing unless much has been learned since the last fit, and at least `fewest` in all.
  void Refit(double fewest);

  // How many times the present fit rests on; 0 before the first.
  double fitted() const { return fitted_; }
  Reading Read(const Remainder& remainder) const;
  // The mean score of remainders that all take a hold longer.
  float full_shift() const { return full_shift_; }
  float call_ms() const { return call_ms_; }

 private:
  int ChooseSmoothing() const;

  std::array<Curve, 2> halves_{};  // counts of alternate times
  Curve later_{};                  // scores
  uint64_t learned_ = 0;
  double counted_ = 0;  // less what has faded
  double calls_ms_ = 0;
  double taken_off_ms_ = 0;
  double fitted_ = 0;
  int reach_ = 0;  // of the smoothing, in bins
  float full_shift_ = 0;
  float mean_ms_ = 0;
  float call_ms_ = 0;
  float usually_taken_off_ms_ = 0;
  float longest_ms_ = 2000;
};

}  // namespace ripplemap
