#pragma once

#include <functional>
#include <optional>
#include <string>

#include "roles/controller/leader/plan_board.h"
#include "roles/controller/registry/registry.h"

namespace ripplemap::controller {

// Tells a follower when the leader may be replaced: once every plan that its last renewal allowed has gone
// stale. It compares no two machines' clocks, and assumes only that they run at nearly the same rate. Not
// thread-safe.
class LeaseWatch {
 public:
  // From the moment when the leader asked for a renewal.
  static constexpr Micros kLife = PlanBoard::kFreshness + 100 * kMillisecond;
  // etcd must be seen to work this long before the end, or a sound leader would lose its place whenever etcd
  // had been away.
  static constexpr Micros kLastChance = 500 * kMillisecond;

  // Call it many times a second. `now` is by the steady clock, from after `seen` was read. Even a vacant
  // place is watched for a whole life, since etcd may have been emptied under a leader.
  bool HasRunOut(const Snapshot& seen, Micros now);
  // Whether the next look can wait, because the last one has just shown a new renewal. Such a pause ends long
  // before the last chance begins, and each renewal is dated by the one before, so no takeover comes later.
  bool CanRest(Micros now) const;

 private:
  static constexpr Micros kRest = 250 * kMillisecond;

  struct Sighting {
    std::string token;
    Micros renewal = 0;        // by the leader's clock
    Micros first_seen_at = 0;  // this and the rest are by ours
    Micros ends_by = 0;
    std::optional<Micros> late_since;
  };

  std::optional<Sighting> last_;
};

// Tells a leader when to give way: it has been slow for a while, and a follower that is much quicker has
// offered to lead. That one may turn slow under a leader's load, so each gives way only once in a long while.
// Not thread-safe.
class PaceWatch {
 public:
  static constexpr Micros kSlowRenewal = 500 * kMillisecond;
  static constexpr Micros kLongestSlowness = 4 * kSecond;  // in which a slow leader of etcd's hands over
  static constexpr Micros kOfferLife = 5 * kSecond;
  static constexpr Micros kRest = 10 * kMinute;

  // For each renewal that succeeds. All times are by the steady clock.
  bool ShouldGiveWay(Micros asked_at, Micros now, std::optional<Micros> offered_at);

 private:
  Micros slow_for_ = 0;
  std::optional<Micros> gave_way_at_;
};

// Tells a follower when to offer to lead. Not thread-safe.
class Understudy {
 public:
  static constexpr int kTimesQuicker = 3;
  static constexpr int kRehearsals = 2;  // in a row, since a starved process is quick now and then

  // Call it with each snapshot. After each slow renewal of the leader's, it calls `rehearse`, which does a
  // renewal's work without its effect, and returns how long that took.
  bool ShouldOffer(const Snapshot& seen, const std::function<Micros()>& rehearse);

 private:
  std::string token_;
  Micros renewal_ = 0;  // by the leader's clock
  int quick_ = 0;
};

}  // namespace ripplemap::controller
