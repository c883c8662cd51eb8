#pragma once

#include <span>
#include <vector>

#include "plumbing/base/time.h"

namespace ripplemap {

// Finds what share of some events are in step with a clock, from the lines in their spectrum. Give it the
// spans in order. There may be gaps.
class Rhythm {
 public:
  // Times are in microseconds from the start of the span.
  void Add(SpanId span, std::span<const float> times);

  // By the lines that stand out of the noise.
  double seen() const { return seen_; }
  // By the highest line that the noise may hide.
  double hidden() const { return hidden_; }
  // The shares are averages over hours, which a new rhythm raises slowly. This is how many earlier events
  // have turned out to be in step, since the last call.
  double TakeArrears();

 private:
  struct Line {
    double frequency = 0;
    double power = 0;
  };

  void AddWindow();
  void FindLines();
  double ShareOf(double power) const;
  double ShareOfFamilies(std::span<const Line> lines) const;

  std::vector<float> times_;  // of the present window, from its start
  SpanId window_ = 0;
  // These are sums over the windows so far, and fade.
  std::vector<float> power_;  // by frequency
  double windows_ = 0;
  double events_ = 0;
  double pairs_ = 0;     // of events in the same window
  double variance_ = 0;  // of the power, if events come at random
  double seen_ = 0;
  double hidden_ = 1;
  double arrears_ = 0;
};

}  // namespace ripplemap
