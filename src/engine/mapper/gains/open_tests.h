#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <set>
#include <vector>

#include "engine/depends/steps.h"
#include "engine/mapper/common/shard.h"
#include "engine/mapper/gains/call_graph.h"
#include "engine/mapper/gains/dependent.h"
#include "proto/map.pb.h"
#include "proto/plan.pb.h"

namespace ripplemap {

// What one shard's open tests of `depends` need of the hosts, and how far each has come. It follows the
// operators' policy: no test asks anything of an exempt service or during a pause, and an asked one comes
// first. Nothing here is saved.
class OpenTests {
 public:
  struct Sources {
    const Catalog& catalog;
    const pb::Policy& policy;
    const CallGraph& calls;
    double threshold = 0;
    Micros now = 0;
  };

  explicit OpenTests(Shard shard) : shard_(shard) {}

  // Call it in every round. Returns whether the tests should be reviewed in this one, whatever their age.
  bool FollowPolicy(const pb::Policy& policy, const Catalog& catalog, Micros now);
  // `tests` has those of each of the shard's services.
  void Review(const Sources& sources, const std::map<ServiceId, Dependent*>& tests);
  // Whether an operator is waiting for one of the service's tests.
  bool IsAwaited(ServiceId from) const;

  // Adds what the analyzers of the service's hosts are to know.
  void Brief(ServiceId id, pb::Briefing& briefing) const;
  // `spares` tells whether a callee never holds its replies to any of a caller's hosts.
  using Spares = absl::FunctionRef<bool(ServiceId callee, ServiceId caller)>;
  void List(const Catalog& catalog, ServiceId from, Spares spares, pb::Map& map) const;
  // The services for which each of those two has changed since the last call.
  absl::btree_set<ServiceId> TakeNewlyBriefed() { return std::exchange(newly_briefed_, {}); }
  absl::btree_set<ServiceId> TakeAdvanced() { return std::exchange(advanced_, {}); }

 private:
  struct Listed {
    std::vector<Steps::Progress> tests;
    Micros told = 0;
  };

  void BeginAsked(ServiceId from, ServiceId to, const Sources& sources,
                  const std::map<ServiceId, Dependent*>& tests) const;
  void NoteProgress(ServiceId id, std::vector<Steps::Progress> tests, const Sources& sources);

  Shard shard_;
  bool paused_ = false;
  double threshold_ = 0;
  std::map<std::pair<ServiceId, ServiceId>, Micros> asked_;  // of all shards, with when each ends
  std::vector<std::pair<ServiceId, ServiceId>> newly_asked_;
  std::set<ServiceId> unfollowed_;  // of this shard's services
  Steps::Needs needs_;              // as the hosts were last told
  std::map<ServiceId, Listed> listed_;
  absl::btree_set<ServiceId> newly_briefed_;
  absl::btree_set<ServiceId> advanced_;
};

}  // namespace ripplemap
