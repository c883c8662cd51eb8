#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "engine/span/openings.h"
#include "plumbing/base/time.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// How one host's pools were opened. A pool's history is of use only if no opening was missed: if it never
// had more connections than were seen to open.
class PoolHistory {
 public:
  // Takes in the host's next report. `pools` are those that it still has, by service and server.
  void Absorb(const pb::HostReport& report, const absl::btree_set<PairKey>& pools);
  // Some of the host's spans went unreported.
  void NoteGap();

  // All the openings of a pool, by service and server. Null if any may be missing.
  const PoolOpenings* Complete(PairKey pool) const;

  void Store(pb::MapperState::Host& out) const;
  void Load(const pb::MapperState::Host& stored);

 private:
  struct Entry {
    PoolOpenings seen;
    bool incomplete = false;
    uint32_t open = 0;  // connections, when last counted
    Micros last_opened = 0;
  };

  void Review(const pb::HostSummary& summary, const absl::btree_set<PairKey>& pools, Micros now);

  absl::btree_map<PairKey, Entry> entries_;
};

}  // namespace ripplemap
