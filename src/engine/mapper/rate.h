#pragma once

#include <cstdint>

#include "proto/mapper_state.pb.h"

namespace ripplemap {

// How often something happens: the average since its last change. A count that chance can't explain starts
// the average again, so the rate follows a change within two counts, and is steady between changes.
class Rate {
 public:
  enum class Change : uint8_t {
    kNone,
    kMoved,  // enough to be published again
    kLeapt,  // it has also begun, stopped, or settled far from where it was
  };

  // Takes the count of the next `seconds`. `whole` says that the traffic can't have begun midway.
  Change Add(float count, float seconds, bool whole);

  double per_s() const { return seconds_ > 0 ? count_ / seconds_ : 0; }
  // What the average rests on.
  double count() const { return count_; }
  // For how long it has counted nothing.
  double quiet_s() const { return quiet_s_; }
  // False until it has a count from after the traffic began.
  bool measured() const { return stage_ >= kChanged; }
  // Whether it rests on more than one count since its last change.
  bool settled() const { return stage_ == kSteady && seconds_ > kLongestCountSeconds; }
  // Whether it rests on less than one usual count, so that a hiccup may be all of it.
  bool brief() const { return seconds_ < kLongestCountSeconds; }

  void Store(pb::MapperState::Average& stored) const;
  static Rate In(const pb::MapperState::Average& stored);

 private:
  static constexpr float kLongestCountSeconds = 45;

  // A count in which the traffic began or changed mixes two rates, so the next one replaces it.
  enum Stage : uint8_t { kUncounted, kBegun, kChanged, kSteady };

  void Restart(float count, float seconds, Stage stage);
  void Continue(float count, float seconds);
  bool Leaps();

  float count_ = 0;
  float seconds_ = 0;
  float scatter_ = 1;  // the variance of its counts, as a share of that of random arrivals
  float quiet_s_ = 0;
  float published_per_s_ = 0;
  float level_per_s_ = 0;  // after its last leap
  Stage stage_ = kUncounted;
};

// The rate of several flows together, as the map gives it.
class RateSum {
 public:
  // `current` says that its host's counts still come.
  void Add(const Rate& rate, bool current);
  // Adds traffic that may or may not belong to the sum.
  void AddPossible(const Rate& rate) { Add(rate, /*current=*/false); }
  // 0 if it is unknown: too little was counted, or too much of it is not measured as of now.
  double per_s() const;
  // Another estimate of what was added, from `count` events, or 0 for the same reasons.
  double IfSure(double count, double per_s) const;

 private:
  double count_ = 0;
  double per_s_ = 0;
  double unsure_per_s_ = 0;
  bool begun_ = false;
};

}  // namespace ripplemap
