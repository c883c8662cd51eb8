#pragma once

#include <array>
#include <optional>
#include <vector>

#include "engine/core/lag_histogram.h"

namespace ripplemap {

// How much likelier than usual an output is at each lag after an input. It only guides the bets: a wrong law
// makes a test slower, and can't make it pass.
class LagLaw {
 public:
  // Nothing if no lag stands out from chance.
  static std::optional<LagLaw> Fit(const LagHistogram& histogram);

  // Another reading of the same law: the output waits for this input among several, and follows the last of
  // them promptly. Then a hold doesn't shift the law. It gathers the outputs that would have come before the
  // held input, and puts them just after it. Nothing if there are no such outputs.
  std::optional<LagLaw> AsOneOfSeveral() const;

  // The log of that ratio. It is 0 before first().
  float LogRatio(Offset lag) const {
    if (lag < first_ || lag >= end_) return 0;
    const float position = BinPosition(lag) + 0.5F;
    const int bin = static_cast<int>(position);
    return log_ratios_[bin] +
           (position - static_cast<float>(bin)) * (log_ratios_[bin + 1] - log_ratios_[bin]);
  }
  // What one output at this lag adds to a trial's score: the log likelihood ratio of "held" to "not held".
  float Score(Offset lag, Offset hold) const {
    return (gathered_.empty() ? LogRatio(lag - hold) : GatheredLogRatio(lag, hold)) - LogRatio(lag);
  }

  // About how much evidence one mark gives, in nats, if the input does cause the outputs.
  double Information(Offset hold) const;

  Offset first() const { return first_; }
  // No output counts from this lag on, with the hold added.
  Offset end() const { return gathered_.empty() ? end_ : kLongestPrompt; }
  Offset likeliest() const { return likeliest_; }
  // Outputs for each input, above chance.
  double outputs_per_input() const { return outputs_per_input_; }
  // Whether the input adds outputs. Contention only moves them, so its peak follows a dip of the same size.
  bool adds_outputs() const { return adds_outputs_; }

 private:
  static constexpr Offset kLongestPrompt = BinStart(BinOf(2 * kMillisecond));
  // For one bin, up to kLongestPrompt and the longest hold.
  struct Gathered {
    float outputs = 0;  // above chance up to here, in microseconds' worth of the usual ones
    float density = 0;  // of the prompt lag here
    float share = 1;    // of prompt lags up to here
  };

  float GatheredLogRatio(Offset lag, Offset hold) const;

  // At the middle of each bin, with one more at each end to interpolate towards.
  std::array<float, kLagBins + 2> log_ratios_{};
  std::vector<Gathered> gathered_;  // empty unless it is one of several
  Offset first_ = 0;
  Offset end_ = 0;
  Offset likeliest_ = 0;
  double usual_per_us_ = 0;
  double outputs_per_input_ = 0;
  bool adds_outputs_ = false;
};

}  // namespace ripplemap
