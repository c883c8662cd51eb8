// The machines, the network and the time of a simulated cluster. All is on one thread, and follows from a
// seed.
#pragma once

#include <functional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"

namespace ripplemap::controller::simulation {

// One of 0.3.1's ways, which the simulation can put back in order to show that it would notice.
enum class Bug {
  kNone,
  kSettingsOnlyInEtcd,
  kVersionsBeforeCollectors,
  kLeaseOnlyInEtcd,
  kEtcdIsFoundedOnlyOnce,
  kEmptyEtcdNeedsEveryController,
  kSettingsReadFromEtcdAlone,
};

class World {
 public:
  World(uint64_t seed, size_t machines, Bug bug) : up(machines, true), bug(bug), random_(seed) {}

  uint64_t Draw() { return random_(); }
  size_t Pick(size_t count) { return random_() % count; }
  bool OneIn(size_t count) { return Pick(count) == 0; }

  bool Reaches(size_t from, size_t to) const;

  // Runs `call` at the machine `to`. While `rough`, the call or its answer may be lost, it may arrive after
  // its caller has given up, and anything else may happen before and after it. Throws Error if there is no
  // answer.
  void Deliver(size_t from, size_t to, const std::function<void()>& call);
  void DeliverLateCall();

  // The first broken promise.
  void Fail(const std::string& what);
  const std::string& failure() const { return failure_; }

  ManualClock clock{kDay};
  std::vector<bool> up;
  std::set<std::pair<size_t, size_t>> cuts;  // the lower machine first
  bool rough = false;
  std::function<void()> meanwhile;
  const Bug bug;

 private:
  void Interleave();

  std::mt19937_64 random_;
  std::vector<std::function<void()>> late_calls_;
  int depth_ = 0;
  std::string failure_;
};

}  // namespace ripplemap::controller::simulation
