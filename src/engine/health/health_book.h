#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>

#include <map>
#include <string>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"
#include "proto/health.pb.h"

namespace ripplemap {

// The shard that keeps an edge's health.
uint32_t HealthShardOf(const pb::EdgeCounts& edge, uint32_t shards);

// Puts the edges in the request's order, and drops those past its limit.
void RankEdges(const pb::HealthRequest& request, pb::HealthCounts& counts);

// One shard's counts of calls: each host's latest, and the sums of the last day. The day moves on in blocks,
// so it has from 20 to 24 hours. Thread-safe.
class HealthBook {
 public:
  static constexpr Micros kBlock = 4 * kHour;

  HealthBook(uint32_t shard, uint32_t shards) : shard_(shard), shards_(shards) {}

  uint32_t shards() const { return shards_; }
  // Call it once a span. Longer gaps don't count as covered.
  void Advance(Micros now);
  // Takes this shard's edges.
  void Add(HostId host, const pb::HealthPeriod& period);
  pb::HealthCounts Read(const pb::HealthRequest& request) const;

  // The day's sums.
  std::string Save() const;
  // Adds this shard's part of what any shard has saved. Throws Error if it is damaged or in a newer format.
  void Load(const std::string& saved);

 private:
  using Pair = std::pair<ServiceId, ServiceId>;
  struct Edge {
    pb::CallCounts block;
    pb::CallCounts day;
    pb::CallCounts total;
  };
  // Serialized, a period takes a tenth of the memory.
  struct Block {
    Micros covered = 0;
    std::string period;  // with the edges that are not in Edge::block
  };
  struct Latest {
    Micros heard = 0;
    std::string period;
  };

  std::string OpenBlock() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Forget(const Block& block) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const uint32_t shard_;
  const uint32_t shards_;
  mutable absl::Mutex mutex_;
  Micros now_ ABSL_GUARDED_BY(mutex_) = 0;
  Micros opened_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::flat_hash_map<Pair, Edge> edges_ ABSL_GUARDED_BY(mutex_);
  std::map<Micros, Block> blocks_ ABSL_GUARDED_BY(mutex_);  // by start
  absl::flat_hash_map<HostId, Latest> hosts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap
