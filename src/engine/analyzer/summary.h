#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <tuple>

#include "engine/analyzer/service_model.h"
#include "engine/span/pair.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Counts a host's traffic between one summary and the next.
class TrafficCounter {
 public:
  // Returns whether the span had a channel or a pool that the mapper may not know of.
  bool Add(const HostSpan& span);
  void AddTraced(ServiceId service, size_t requests) {
    inbound_[service].traced += static_cast<uint32_t>(requests);
  }
  uint32_t spans() const { return spans_; }
  // Writes the counts, and starts again.
  void Flush(const HostFacts& facts, pb::HostSummary& summary);

 private:
  struct Count {
    uint32_t connections = 0;
    uint32_t holds = 0;
    uint32_t traced = 0;
    uint32_t still_open = 0;
  };
  using OtherKey = std::tuple<OtherTraffic::Kind, bool, ServiceId, HostId, Address, uint16_t>;

  uint32_t spans_ = 0;
  absl::flat_hash_set<ServiceId> ever_called_;
  absl::flat_hash_map<ServiceId, Count> inbound_;
  absl::flat_hash_map<PairKey, Count> outbound_;  // by service and server
  absl::btree_map<OtherKey, uint32_t> other_;
};

// Fills in what a link's own model doesn't know of its channel.
using Describe = absl::FunctionRef<void(Slot, pb::HostSummary::Link&)>;

// Adds a model's genuine links to the summary.
void SummarizeLinks(const ServiceModel& model, const HostFacts& facts, Describe describe,
                    pb::HostSummary& summary);

}  // namespace ripplemap
