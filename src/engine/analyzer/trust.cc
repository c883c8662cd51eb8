#include "engine/analyzer/trust.h"

#include "engine/stats/bets.h"

namespace ripplemap {

void Trust::Add(const Coin& coin, float score) {
  constexpr double kPromising = 1.5;
  constexpr double kTrusted = 4.5;
  constexpr double kRefuted = 5;
  const int level = LevelOf(score);
  if (level == 0) return;
  marks_.Add(coin, level);
  const double moved = MovedStatistic(marks_);
  promising_ = moved >= Raised(kPromising, refutations_);
  trusted_ = moved >= Raised(kTrusted, refutations_);
  if (trusted_) {
    refuted_ = false;
  } else if (StayedStatistic(marks_) >= kRefuted) {
    refuted_ = true;
    ++refutations_;
    marks_ = {};
  }
}

}  // namespace ripplemap
