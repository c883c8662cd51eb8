#pragma once

#include <map>

#include "engine/pulse/gain_ceiling.h"

namespace ripplemap {

// All that one stretch of time says of a pair's gain. Stretches add.
class GainSums {
 public:
  void Add(const PairSpan& span);
  GainSums& operator+=(const GainSums& other);

  bool empty() const { return ceiling_.counts().seen == 0; }
  const GainCeiling& ceiling() const { return ceiling_; }
  // It must not be empty. A direct call that is too noisy to tell is taken to pass on `usual_share` of a
  // hold.
  pb::TestRecord::Gain Measure(const Ways& ways, double usual_share) const;

  void serialize(auto& archive) { archive(ceiling_, parts_); }

 private:
  // The ratios are milliseconds added to a remainder in a marked slot, for each one of the slot's hold.
  struct Part {
    bool direct = false;
    StreamTotals totals;
    double weight = 0;  // each span counts by its chance of a mark
    double in_trials = 0;
    CoinSums added;
    CoinSums scored;  // a rough figure with less noise, from the scores

    void serialize(auto& archive) { archive(direct, totals, weight, in_trials, added, scored); }
  };
  struct Estimate;

  static void AddStream(const StreamView& at_a, const PulseTrials& at_d, Part& part);
  GainTerms LowTermsOf(const Part& part, double error) const;
  GainTerms LowTerms() const;
  Estimate EstimateOf(const Part& part, const Ways& ways, double usual_share) const;
  double EstimateAll(const Ways& ways, double usual_share) const;

  GainCeiling ceiling_;
  std::map<ServiceId, Part> parts_;  // by callee
};

}  // namespace ripplemap
