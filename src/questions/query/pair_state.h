// Every ordered pair of services has one state: its wait is proved, it is shown not to wait, it is being
// tested, or it is blocked. `why`, `coverage` and `test` all get it here.
//
// A pair is judged by one chain of calls: that of its open test, or else the direct call, or else the one
// with the fewest obstacles. It is blocked by the first call on that chain that holds can't test. A state
// claims nothing unless it is "proved". A pair whose proof is stale, or that an operator has asked about
// since, has the state of its retest.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/synchronization/mutex.h>

#include <string_view>
#include <vector>

#include "engine/depends/obstacle.h"
#include "proto/answers.pb.h"
#include "questions/query/graph.h"

namespace ripplemap::query {

inline constexpr std::string_view kProved = "proved";
inline constexpr std::string_view kNoWait = "no-wait";
inline constexpr std::string_view kTesting = "testing";
inline constexpr std::string_view kBlocked = "blocked";
inline constexpr std::string_view kUnrelated = "unrelated";

// Below 50 requests a minute, one hold would be over an instance's 2%.
inline constexpr double kFewestRequestsPerSecond = 50.0 / 60;

// Get it by Graph::Derived(). Thread-safe.
class PairStates {
 public:
  using Pair = std::pair<ServiceId, ServiceId>;

  explicit PairStates(const Graph& graph);

  // The map doesn't say whether experiments are paused.
  pb::PairState Of(ServiceId from, ServiceId to, bool paused = false) const;
  // The pairs that a call, an edge or an open test joins, in rising order.
  std::vector<Pair> Joined() const;

 private:
  using Path = std::vector<ServiceId>;  // from the top
  struct Finding {
    Obstacle obstacle = Obstacle::kNone;
    size_t step = 0;                      // its caller's place in the path
    const pb::Untested* entry = nullptr;  // that has the words for it
    bool stops = false;                   // even a test that seems to be under way
  };

  const pb::OpenTest* TestOf(ServiceId from, ServiceId to) const;
  const Call* StepOf(ServiceId caller, ServiceId callee) const;
  Path PathOf(const pb::OpenTest& test) const;
  // Empty if there is none.
  Path Search(ServiceId from, ServiceId to) const;
  // What rules out any hold on the step, whatever its calls are like.
  Finding Barrier(ServiceId caller, ServiceId callee) const;
  Finding WhyNoHolds(ServiceId caller, ServiceId callee) const;
  // What the step's own test has met.
  Finding Hindrance(ServiceId caller, const Call& call, bool is_top) const;
  Finding Judge(const Path& path, const pb::OpenTest* test) const;

  // Whether no path, known or in doubt, passes a delay from one to the other.
  bool PassesNoDelay(ServiceId from, ServiceId to) const;
  // For a path with no test. Returns false unless the kernels see the replies of some call on it ignored.
  bool JudgeIgnored(const Path& path, pb::PairState& state) const;

  const Graph& graph_;
  absl::flat_hash_set<Pair> ignored_;
  absl::flat_hash_map<Pair, const pb::OpenTest*> tests_;
  absl::flat_hash_map<ServiceId, const pb::Untested*> untested_;
  absl::flat_hash_map<Pair, bool> only_unix_;  // of the seen calls
  mutable absl::Mutex mutex_;
  // By service, those to which it passes no delay. Each is searched for on first use.
  mutable absl::flat_hash_map<ServiceId, absl::flat_hash_set<ServiceId>> undelayed_ ABSL_GUARDED_BY(mutex_);
};

inline pb::PairState StateOf(const Graph& graph, ServiceId from, ServiceId to, bool paused = false) {
  return graph.Derived<PairStates>().Of(from, to, paused);
}

}  // namespace ripplemap::query
