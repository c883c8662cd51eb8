#pragma once

#include <memory>
#include <optional>

#include "engine/pulse/gain_ceiling.h"

namespace ripplemap {

// The upper bound on the gain of a pair that has no edge. Pairs are many, so they take turns to be measured,
// and only the result is saved.
class GainBound {
 public:
  // Rounded up to a step. Empty unless it is small, the pair has shown no effect, and the answers leave too
  // early to have waited.
  std::optional<double> high() const;
  bool is_measured() const { return turn_ != nullptr; }
  // Whether it needs no pulses until its next turn.
  bool is_settled() const;
  Micros began() const { return began_; }  // its last turn
  bool IsDue(Micros now, Micros retest_after) const { return !is_settled() || now - began_ >= retest_after; }

  void Begin(Micros now);
  void Add(const PairSpan& span) {
    if (turn_) turn_->ceiling.Add(span);
  }
  // Takes up what has been measured, and ends the turn if it can't tell more.
  void Review(const Ways& ways, Micros now);

  void serialize(auto& archive) { archive(high_, most_waits_, began_, found_); }

 private:
  struct Turn {
    GainCeiling ceiling;
    Micros read = 0;
  };

  std::optional<double> high_;  // for short holds
  double most_waits_ = 0;
  Micros began_ = 0;
  Micros found_ = 0;
  std::unique_ptr<Turn> turn_;
};

}  // namespace ripplemap
