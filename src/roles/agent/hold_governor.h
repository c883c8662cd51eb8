#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "plumbing/base/time.h"

namespace ripplemap {

// Chooses how long to hold, from how late the line has recently let probes and requests out.
//
// Lateness is judged by periods, so that one stall counts once however many holds it caught. The hold leaves
// room for the third worst of the last 300 periods. Two stalls are forgiven because they say little about
// the next hold; more shorten it, or refuse the host, until they have aged out.
class HoldGovernor {
 public:
  // The caller sends a probe and ends a period this often.
  static constexpr Micros kPeriod = 100 * kMillisecond;
  static constexpr size_t kWindowPeriods = 300;
  static constexpr size_t kForgivenPeriods = 2;
  static constexpr size_t kWarmUpPeriods = 10;
  static constexpr int kSilentPeriods = 5;  // with no release for this many, the line is broken
  static constexpr Micros kShortestHold = kMillisecond;
  // Holds are multiples of this, and leave this much spare for the stack's queues after the line.
  static constexpr Micros kStep = 250;

  enum class State { kMeasuring, kReady, kTooLate, kLineSilent };
  struct Verdict {
    State state = State::kMeasuring;
    Micros hold = 0;  // what to ask of the line, for probes too; 0 before the first period
    Micros typical_lateness = 0;
    Micros bad_lateness = 0;  // what the hold leaves room for
  };
  struct Totals {
    uint64_t overruns = 0;
    Micros longest_hold = 0;
  };

  void AddProbe(Micros asked, Micros held);
  void AddRequest(Micros asked, Micros held);
  void EndPeriod();

  const Verdict& verdict() const { return verdict_; }
  const Totals& totals() const { return totals_; }

 private:
  struct Period {
    Micros worst = 0;
    Micros last = 0;
  };
  Micros NthLargest(Micros Period::*field, size_t rank) const;

  std::optional<Period> current_;
  std::deque<Period> periods_;
  int silent_periods_ = 0;
  Verdict verdict_;
  Totals totals_;
};

}  // namespace ripplemap
