#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "plumbing/base/time.h"

namespace ripplemap {

// A hold ends by a timer, and a stalled CPU can stretch it beyond the 5 ms that were promised. The governor
// judges from recent releases, of holds and of probes, how long and how many a host's holds may be.
//
// - A host whose releases have lately been late keeps its CPUs awake for them. Others are spared that cost.
// - Lateness is judged by periods, so that one stall counts once however many holds it caught. Holds leave
//   room for the third worst of the last 300 periods, since two stalls say little about the next hold. No
//   hold is made too short to prove anything. Stalls that leave no room for that refuse the host, but only
//   while they come close together, or catch a real share of what crosses the line.
// - A hold that did last over 5 ms rests the host, and for longer each time that it happens again soon. So
//   the rests alone bound the number of overruns, whatever the other rules do.
// - Each hold thus risks a longer rest than it did before. The rules that yield, which make most of the holds
//   and gain least by each, are thinned in proportion. A host that has had no overrun is never thinned.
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
  static constexpr Micros kDrowsy = 500;  // a release this late begins or prolongs the keeping awake
  static constexpr Micros kKeepAwakeFor = 10 * kMinute;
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
    double spare_share = 1;  // of the trials that the rules which yield ask for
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
  };
  bool StallsTooOften() const;
  // How long an overrun would rest the host, once the present rest is over.
  Micros NextRest() const;

  Period current_;
  std::deque<Period> periods_;
  int silent_periods_ = 0;
  Micros keep_awake_for_ = 0;
  Rest rest_;
  Verdict verdict_;
  Micros longest_hold_ = 0;
};

}  // namespace ripplemap
