#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "plumbing/base/time.h"

namespace ripplemap {

// Works out how much of the 5 ms is left for holds, from how late the line has recently let packets out.
//
// Lateness is judged by periods, so that one stall counts once however many holds it caught. Holds leave
// room for the third worst of the last 300 periods; two stalls say little about the next hold. If that leaves
// no room, holds are as short as can be. The host is refused only while such stalls come close together, or
// catch a real share of what crosses the line.
//
// Stalls are too rare to be foreseen from other stalls, but a host that has them is far more often a little
// late. Such a host makes fewer trials, in proportion.
//
// A hold that did last over 5 ms rests the host, and for longer each time that it happens again soon.
class HoldGovernor {
 public:
  // The caller sends a probe and ends a period this often.
  static constexpr Micros kPeriod = 100 * kMillisecond;
  static constexpr size_t kWindowPeriods = 300;
  static constexpr size_t kForgivenPeriods = 2;
  static constexpr size_t kBurstPeriods = 10;
  static constexpr uint64_t kReleasesForEachStall = 200;
  static constexpr Micros kLate = kMillisecond;
  static constexpr double kReleasesForEachLate = 360;
  static constexpr double kLeastShare = 1.0 / 8;
  static constexpr size_t kWarmUpPeriods = 10;
  static constexpr int kSilentPeriods = 5;  // with no release for this many, the line is broken
  static constexpr Micros kSpare = 250;     // for the stack's queues after the line
  static constexpr Micros kFirstRest = 30 * kSecond;
  static constexpr Micros kRestGrowth = 4;
  static constexpr Micros kLongestRest = kHour;  // also how long an overrun is remembered after its rest

  enum class State { kMeasuring, kReady, kTooLate, kResting, kLineSilent };
  struct Verdict {
    State state = State::kMeasuring;
    Micros room = 0;   // as Injector::room_us
    double share = 1;  // of the trials that the plan asks for
  };

  struct Rest {
    Micros length = 0;
    Micros passed = 0;  // since it began, by the periods, which are never shorter than kPeriod
  };

  HoldGovernor() = default;
  // It goes on from an earlier agent's last rest.
  explicit HoldGovernor(Rest rest) : rest_(rest) {}

  void AddProbe(Micros asked, Micros held);
  void AddRequest(Micros asked, Micros held);
  // The verdict changes at once. Returns whether a new rest begins.
  bool AddOverrun();
  void EndPeriod();

  const Verdict& verdict() const { return verdict_; }
  const Rest& rest() const { return rest_; }
  Micros longest_hold() const { return longest_hold_; }

 private:
  struct Period {
    Micros worst = 0;
    uint64_t releases = 0;
  };
  bool StallsTooOften() const;
  double ShareOfTrials() const;

  Period current_;
  std::deque<Period> periods_;
  int silent_periods_ = 0;
  Rest rest_;
  Verdict verdict_;
  Micros longest_hold_ = 0;
};

}  // namespace ripplemap
