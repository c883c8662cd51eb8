#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <vector>

#include "engine/mapper/knowledge.h"

namespace ripplemap {

// Marks that open questions could use.
struct Demand {
  float holds_per_s = 0;
  float priority = 0;  // its part of a budget that can't meet every demand
  uint32_t questions = 0;

  // The same marks serve both.
  void Include(const Demand& other) {
    holds_per_s = std::max(holds_per_s, other.holds_per_s);
    priority = std::max(priority, other.priority);
    questions += other.questions;
  }
};

// What one host's links ask for, and what they no longer need.
struct HostDemands {
  absl::btree_map<ServiceId, Demand> starts;   // on requests to this host's services
  absl::btree_map<ServiceId, Demand> replies;  // on replies to this host, by the service that sends them
  absl::btree_map<ServiceId, Demand> answers;  // on this host's services' replies to any client
  std::vector<PairKey> settled;                // these two as in a Briefing
  absl::btree_set<PairKey> vouching;
};

HostDemands FindDemands(const Knowledge& knowledge, HostId host);

}  // namespace ripplemap
