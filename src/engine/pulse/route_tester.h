#pragma once

#include <optional>

#include "engine/pulse/bettor.h"
#include "engine/pulse/screen.h"
#include "engine/pulse/stream_view.h"
#include "engine/stats/effect.h"

namespace ripplemap {

// One test of whether D's pulses delay A's answers, in one of A's streams. docs/internals/pulses.md gives the
// argument.
class RouteTester {
 public:
  explicit RouteTester(const Lead& lead = {});

  void Add(const StreamView& at_a, const PulseTrials& at_d);

  // The log of the e-value against "D's pulses change nothing in the stream".
  double Statistic() const;
  // Whether the change is more than moved arrivals can explain.
  bool RulesOutMovedArrivals(double threshold) const;
  // Whether it is more than overlaps and queues can, where no arrival matters.
  bool RulesOutQueues() const;
  // Of the remainders in marked slots, the share that seem to take a hold longer.
  double ShiftedShare() const { return shifted_.ratio(); }
  const StreamTotals& totals() const { return totals_; }

  // Gives `record` the parts that its statistic is computed from. At least queues must be ruled out.
  void StoreProof(double threshold, pb::TestRecord& record) const;

  void serialize(auto& archive) {
    archive(proof_, check_, shifted_, not_late_, not_early_, moved_rank_, totals_, weight_in_trials_);
  }

 private:
  double CheckThreshold(double threshold) const;
  double Margin(double by_moves) const;
  std::optional<double> BoundOnMoves() const;

  Bettor proof_;
  Bettor check_;
  // Each of these is a score, over what it would be if all remainders were a hold longer.
  EffectSums shifted_;     // in D's marked slots
  EffectSums not_late_;    // negated, of the requests that A's own holds moved
  EffectSums not_early_;   // and the same for being a hold shorter
  EffectSums moved_rank_;  // and their ranks, as if those were scores
  StreamTotals totals_;
  double weight_in_trials_ = 0;
};

}  // namespace ripplemap
