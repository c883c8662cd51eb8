#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "plumbing/base/time.h"

namespace ripplemap {

// A hold ends by a timer, and a stalled CPU can stretch it beyond the 5 ms that were promised. The governor
// judges from recent releases, of holds and of probes, how long and how many a host's holds may be.
//
// - A host whose releases have lately been late keeps its CPUs awake for them. Other hosts are spared that
// cost.
// - Lateness is judged by periods, so that one stall counts once however many holds it caught. Holds leave
// room
//   for the third worst of the last 300 periods, since two stalls say little about the next hold. No hold is
//   made too short to prove anything. Stalls that leave no room for that refuse the host, but only while they
//   come close together, or catch a real share of what crosses the line.
// - Stalls are too rare to be foreseen from other stalls, but a host that has them is far more often a little
//   late. That gives each hold's risk of an overrun, and the host paces its holds so that the risks add up to
//   few overruns an hour. The rules that yield, which make most of the holds and gain least by each, are
//   thinned first. So a host that makes few holds is never thinned.
// - A hold that did last over 5 ms rests the host, and for longer each time that it happens again soon. So
// the
//   rests alone bound the number of overruns, whatever the other rules do.
class HoldGovernor {
 public:
  // The caller sends a probe and ends a period this often.
  static constexpr Micros kPeriod = 100 * kMillisecond;
  static constexpr size_t kWarmUpPeriods = 10;
  static constexpr int kSilentPeriods = 5;  // with no release for this many, the line is broken
  // These were fitted to the timers of crowded virtual machines.
  static constexpr size_t kWindowPeriods = 300;
  static constexpr size_t kForgivenPeriods = 2;
  static constexpr size_t kBurstPeriods = 10;
  static constexpr uint64_t kReleasesForEachStall = 200;
  static constexpr Micros kLate = kMillisecond;
  static constexpr double kOverrunsForEachLate = 0.3;
  static constexpr Micros kMemoryOfLateness = 4 * kMinute;
  // These were fitted in the simulator. They count the overruns that holds are expected to make.
  static constexpr double kOverrunsAnHour = 1;
  static constexpr double kOverrunsAtOnce = 0.2;  // beyond that pace, before the rules that yield are thinned
  static constexpr double kOverrunsToHalve = 0.1;  // their share
  static constexpr double kOverrunsOfTheRest = 2;  // before the others are thinned
  static constexpr Micros kDrowsy = 500;           // a release this late begins or prolongs the keeping awake
  static constexpr Micros kKeepAwakeFor = 10 * kMinute;
  static constexpr double kLeastShare = 1.0 / 4;
  static constexpr double kLeastSpareShare = 1.0 / 256;
  static constexpr Micros kSpare = 250;  // for the stack's queues after the line
  // In simulation, holds of up to 1.5 ms proved two thirds of the `depends`, and those of 1 ms none.
  static constexpr Micros kLeastRoom = 1500;
  // These are promised.
  static constexpr Micros kFirstRest = 30 * kSecond;
  static constexpr Micros kRestGrowth = 4;
  static constexpr Micros kLongestRest = kHour;  // also how long an overrun is remembered after its rest

  enum class State { kMeasuring, kReady, kTooLate, kResting, kLineSilent };
  struct Verdict {
    State state = State::kMeasuring;
    Micros room = 0;         // as Injector::room_us
    double share = 1;        // of the trials that the plan asks for
    double spare_share = 1;  // in its place, for the rules that yield
    bool keep_awake = false;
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
    uint64_t holds = 0;
  };
  bool StallsTooOften() const;
  void Pace();

  Period current_;
  std::deque<Period> periods_;
  int silent_periods_ = 0;
  Micros keep_awake_for_ = 0;
  double releases_ = 0;  // these two fade
  double late_ = 0;
  double holds_ahead_ = 0;  // of the pace
  Rest rest_;
  Verdict verdict_;
  Micros longest_hold_ = 0;
};

}  // namespace ripplemap
