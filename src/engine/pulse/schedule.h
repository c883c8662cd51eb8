#pragma once

#include "engine/pulse/slots.h"

namespace ripplemap {

// Of an instance's budget, pulses get this much even if single trials want all.
// journal/scheduling-pulses.md has the recall at other values.
inline constexpr uint32_t kPulseSharePercent = 25;

// Works out the odds that one service's pulses can afford, from its own logs alone.
//
// Evidence grows with the number of marks, but with the square of the share of requests that each one holds.
// So where instances share their slots, the odds are kept low enough that all can nearly always pay.
// Elsewhere a refusal only makes one trial fewer, so the odds are higher, and no hold is lost as its minute
// ends.
// That is only for a verdict, since each slot that is left out lowers the bound on a gain.
class PulseSchedule {
 public:
  // In 1/65536.
  struct Odds {
    uint32_t spare = 0;
    uint32_t urgent = 0;
  };

  void Add(const PulseTrials& trials);
  Odds OddsWithin(uint32_t budget_ppm) const;

 private:
  double Affordable(uint32_t share_percent) const;
  double Overbooking() const;

  int spans_ = 0;
  double counted_spans_ = 0;  // these two fade
  PulseCosts costs_;
  double chance_ = 0.01;
  double overbooking_ = 0;
  bool quiet_ = false;
};

}  // namespace ripplemap
