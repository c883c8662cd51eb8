#pragma once

#include <map>
#include <optional>

#include "engine/pulse/gain_sums.h"
#include "engine/pulse/slot_times.h"

namespace ripplemap {

struct Gain {
  double estimate = 0;
  double low = 0;
  double high = 0;      // infinite if it is unknown
  bool queued = false;  // so the estimate is not published

  void serialize(auto& archive) { archive(estimate, low, high, queued); }
};

Gain GainOf(const pb::TestRecord::Gain& stored);

// Measures how much of a hold at D reaches A's answers, and follows it when it changes.
class GainMeter {
 public:
  void Add(const PairSpan& span);
  // The share of a direct call's delay that is likely to reach the answer. Only the estimate uses it.
  void ExpectShare(double share) { usual_share_ = share; }
  // What traces suggest. They miss some chains, so the estimate is at least this, as far as the bounds allow.
  void ExpectGain(double gain) { traced_gain_ = gain; }
  // Whether complete records show that A's calls no longer lead to D, though they may go on.
  void SetCutOff(bool cut_off);
  // Forgets all from before the last call of this.
  void BeginRetest();

  // Ends the present stretch of time if that is due. If the gain has changed in it, all is forgotten.
  // Otherwise it returns true.
  bool Advance(Micros now);
  // Whether all has been forgotten, and no stretch has ended since.
  bool IsBlank() const { return earlier_.empty() && settled_.empty(); }

  // Gives `record` its gain and its times. Empty until a span has had requests. Calls that can no longer
  // be timed seem to pass nothing on, so the estimate falls far below `former` only if a bound shows that.
  std::optional<Gain> Measure(double former, pb::TestRecord& record) const;
  // If the retest shows at this threshold that calls are made and pass less than `gain` on, gives `record`
  // the parts that show it. With `by_order`, the order of messages may show it too.
  bool StoreGainBelow(double gain, double threshold, bool by_order, pb::TestRecord& record) const;

  void serialize(auto& archive) {
    archive(earlier_, settled_, recent_, times_, ways_, usual_share_, traced_gain_, steady_since_,
            recent_since_, idle_, cut_off_);
  }

 private:
  GainSums earlier_;  // before the retest
  GainSums settled_;
  GainSums recent_;
  std::map<ServiceId, SlotTimes> times_;  // by callee
  Ways ways_;
  double usual_share_ = 0.8;
  double traced_gain_ = 0;
  Micros steady_since_ = 0;
  std::optional<Micros> recent_since_;
  bool idle_ = false;  // the calls have ended, and the sums are of the time since
  bool cut_off_ = false;
};

}  // namespace ripplemap
