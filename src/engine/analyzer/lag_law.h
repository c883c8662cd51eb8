#pragma once

#include <array>
#include <vector>

#include "engine/analyzer/lag_histogram.h"

namespace ripplemap {

// Where after an anchor one kind of event tends to come, and how far it stands out there.
class LagLaw {
 public:
  struct Knot {
    float lag = 0;
    float density = 0;  // events for each anchor and microsecond, above the background
  };

  // `knots` are in order of lag, and `background` is above 0.
  LagLaw(const std::vector<Knot>& knots, float background, bool sharp, bool at_once = false);

  Offset first() const { return first_; }
  Offset last() const { return last_; }  // exclusive
  Offset mean() const { return mean_; }
  // A sharp law picks out single events. It is about as narrow as a hold or narrower, so that a mark moves an
  // event right out of it, or else it is broad.
  bool sharp() const { return sharp_; }
  // A broad law is several holds wide, as on a host that is short of CPU, but on a channel so quiet that
  // little else falls within it.
  bool broad() const { return sharp_ && last_ - first_ > kNominalHold * 3 / 2; }
  bool narrow() const { return sharp_ && !broad(); }
  // For each anchor, beyond the background.
  float events() const { return events_; }
  // The share of the peak's events that a link counts. The rest are in tails too thin to be worth scoring.
  float share() const { return share_; }
  void set_share(float share) { share_ = share; }
  // The peak is at no lag at all, so it is the tail of one that comes before the anchor.
  bool at_once() const { return at_once_; }
  // The evidence that one mark is expected to give about whether it moves these events.
  float information() const { return information_; }
  float top_weight() const { return top_weight_; }
  // Whether `other` is another estimate of this peak.
  bool SamePeak(const LagLaw& other) const {
    return other.sharp_ == sharp_ && other.broad() == broad() && other.mean_ >= first_ &&
           other.mean_ < last_ && mean_ >= other.first_ && mean_ < other.last_;
  }

  // The log likelihood ratio of an event at `lag`, from first() up to last(), against background alone.
  float Weight(Offset lag) const {
    const float place = static_cast<float>(lag - first_) * cells_per_us_;
    const int cell = static_cast<int>(place);
    return weights_[cell] + (place - static_cast<float>(cell)) * (weights_[cell + 1] - weights_[cell]);
  }
  float WeightOrZero(Offset lag) const { return lag >= first_ && lag < last_ ? Weight(lag) : 0; }

 private:
  static constexpr int kCells = 48;

  Offset first_ = 0;
  Offset last_ = 0;
  Offset mean_ = 0;
  bool sharp_ = false;
  bool at_once_ = false;
  float cells_per_us_ = 0;
  float information_ = 0;
  float events_ = 0;
  float share_ = 1;
  float top_weight_ = 0;
  std::array<float, kCells + 2> weights_{};
};

// Finds the peaks in a histogram: a broad one if that tells far more of a mark, or else the narrow ones if
// there are any, or else a wide one. `watched` gives the microseconds watched in each bin, summed over
// anchors.
std::vector<LagLaw> FitLagLaws(const LagHistogram& seen, const LagHistogram& watched);

}  // namespace ripplemap
