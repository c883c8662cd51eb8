#pragma once

#include <functional>
#include <future>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plumbing/base/address.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// Runs all that needs the kernel's lock on interfaces, on another thread. That lock is one for the whole
// machine, and is held for seconds while containers come and go. Meanwhile the agent must go on reading
// events and renewing its lease, so only a span's seal waits. Not thread-safe.
class Patrol {
 public:
  // The owners of a span's records are remembered for this much longer than its seal usually takes.
  static constexpr Micros kLongestWait = kSpanLength;

  struct Findings {
    bool missed = false;                        // traffic may have gone unseen since the last check
    std::map<std::string, std::string> faults;  // for each part that was checked: "" if it is sound
    std::set<Address> addresses;
    std::set<int> ways_to_containers;
    std::vector<std::string> refusals;  // as Interfaces::Refusals()
  };
  // With `check`, it finds out whether anything was missed. Without, it only follows the interfaces. No two
  // run at once.
  using Round = std::function<Findings(bool check)>;

  explicit Patrol(Round round) : round_(std::move(round)) {}

  // Starts a round unless one is under way.
  void Follow();
  // The same for a check, which vouches for the spans before `now`.
  void Check(SpanId now);
  // Those of a round that has ended since the last call, or ends within `wait`.
  std::optional<Findings> Take(Micros wait = 0);
  // Whether Take() has given the findings for the whole span.
  bool HasChecked(SpanId span) const { return span < checked_before_; }
  // For a jump of the clock.
  void ForgetChecks() { checked_before_ = checking_before_ = 0; }

 private:
  Round round_;
  SpanId checking_before_ = 0;
  SpanId checked_before_ = 0;
  std::future<Findings> under_way_;
};

}  // namespace ripplemap
