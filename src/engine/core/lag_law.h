#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>

#include "engine/core/lag_histogram.h"

namespace ripplemap {

// How much likelier than usual an output is at each lag after an input. It only guides the bets: a wrong law
// makes a test slower, and can't make it pass.
class LagLaw {
 public:
  static constexpr Offset kUncut = BinStart(kLagBins);

  // Nothing if no lag stands out from chance.
  static std::optional<LagLaw> Fit(const LagHistogram& histogram);

  // The log of that ratio. It is 0 before first() and from end() on.
  float LogRatio(Offset lag) const {
    if (lag < std::max(first_, 0) || lag >= end_) return 0;
    const float position = BinPosition(lag) + 0.5F;
    const int bin = static_cast<int>(position);
    return log_ratios_[bin] +
           (position - static_cast<float>(bin)) * (log_ratios_[bin + 1] - log_ratios_[bin]);
  }
  // What one output at this lag adds to a trial's score: the log likelihood ratio of "held" to "not held".
  // Only the part of the law that stands out before `cut` is taken to move, and it is flat up to its peak,
  // so that an output that comes early doesn't count as one that was held.
  float Score(Offset lag, Offset hold, Offset cut = kUncut) const {
    return Before(cut, lag - hold) - Before(cut, lag);
  }

  // The same, with the outputs that other inputs cause where they are due, and not at their mean rate. Then
  // the edges of a wide law stand out after an input that came alone. `earlier` is how long before this one
  // each of them came, and `inputs_per_us` stands for the later ones, which the hold may have moved.
  float ScoreAmong(Offset lag, Offset hold, std::span<const Offset> earlier, double inputs_per_us) const;

  // About how much evidence one mark gives, in nats, if the input does cause the outputs.
  double Information(Offset hold, Offset cut = kUncut) const;

  // Outputs for each input, above chance, at lags under `lag`.
  double OutputsBefore(Offset lag) const;
  double usual_per_us() const { return usual_per_us_; }

  Offset first() const { return first_; }
  Offset end() const { return end_; }
  Offset likeliest() const { return likeliest_; }
  // Outputs for each input, above chance.
  double outputs_per_input() const { return outputs_per_input_; }
  // Whether the input adds outputs. Contention only moves them, so its peak follows a dip of the same size.
  bool adds_outputs() const { return adds_outputs_; }

 private:
  float Before(Offset cut, Offset lag) const {
    if (cut != kUncut && lag >= 0 && likeliest_ < cut) lag = std::max(lag, likeliest_);
    return lag < cut ? std::max(0.0F, LogRatio(lag) - LogRatio(cut)) : 0;
  }

  // At the middle of each bin, with one more at each end to interpolate towards.
  std::array<float, kLagBins + 2> log_ratios_{};
  std::array<float, kLagBins> outputs_before_{};  // the start of each bin
  Offset first_ = 0;
  Offset end_ = 0;
  Offset likeliest_ = 0;
  double usual_per_us_ = 0;
  double outputs_per_input_ = 0;
  bool adds_outputs_ = false;
};

}  // namespace ripplemap
