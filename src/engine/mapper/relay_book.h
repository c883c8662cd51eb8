#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "engine/catalog/catalog.h"
#include "engine/mapper/shard.h"
#include "plumbing/base/time.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Carries wishes for relays to a quiet service's clients, and their relays back (engine/core/relay.h). It is
// not saved: wishes are repeated, and a lost relay costs only time.
class RelayBook {
 public:
  explicit RelayBook(Shard shard) : shard_(shard) {}

  void Add(const pb::HostReport& report);
  // Forgets what is old, and returns the hosts whose briefings have changed.
  absl::btree_set<HostId> TakeBriefingsDue(Micros now);
  void Brief(pb::Briefing& briefing) const;

 private:
  struct Host {
    absl::btree_map<ServiceId, SpanId> wanted;  // relays from it, and when they were last asked for
    std::vector<pb::Relay> relays;              // to it
  };

  Shard shard_;
  absl::btree_map<HostId, Host> hosts_;
  absl::btree_set<HostId> due_;
};

}  // namespace ripplemap
