#pragma once

#include <map>
#include <memory>
#include <vector>

#include "engine/catalog/lease_book.h"
#include "engine/health/health_book.h"
#include "engine/mapper/mapper.h"
#include "plumbing/metrics/metrics.h"
#include "proto/leader.pb.h"
#include "roles/controller/archive/map_writer.h"
#include "roles/controller/archive/rate_writer.h"
#include "roles/controller/archive/release.h"
#include "roles/controller/shard/catalog_cache.h"
#include "roles/controller/shard/own_traffic.h"

namespace ripplemap::controller {

// The mapper for one share of the callers, for as long as one grant lasts. It stores blobs, but only the
// leader can put them in force. Not thread-safe. After any exception it must not be used again.
class Shard {
 public:
  // Loads the state that the grant's first request names. The references must outlive the shard.
  Shard(Archive& archive, CatalogCache& catalogs, Metrics& metrics, const OwnTraffic& own_traffic,
        const pb::ShardRequest& first);

  pb::ShardReply Step(const pb::ShardRequest& request);
  // Of its last checkpoint, before compression.
  size_t state_bytes() const { return state_bytes_; }
  // Any thread may read it, even during a step.
  std::shared_ptr<const HealthBook> health() const { return health_; }

 private:
  void StartMapper(const std::vector<std::string>& states);
  void Adopt(const pb::StoredSettings& settings);
  void Absorb(const google::protobuf::RepeatedPtrField<std::string>& batches);
  void RunRound(Micros now, pb::ShardReply& reply);
  pb::ShardRelease Save(bool checkpoint);
  void SaveEvidence(bool checkpoint, std::vector<pb::Blob>& blobs);
  void HandOver(pb::ShardReply& reply);

  Archive& archive_;
  CatalogCache& catalogs_;
  Metrics& metrics_;
  const OwnTraffic& own_traffic_;
  MapperOptions options_;
  std::shared_ptr<const Catalog> catalog_;  // without the leases
  LeaseBook leases_;
  std::unique_ptr<Mapper> mapper_;
  pb::SavedShard saved_;  // but with the catalog now in use
  std::shared_ptr<HealthBook> health_ = std::make_shared<HealthBook>(options_.shard, options_.shards);
  uint32_t checkpoints_ = 0;
  bool inherited_health_ = false;
  MapWriter writer_;
  RateWriter rates_;
  size_t state_bytes_ = 0;
  // These are stored with the first state that rests on them.
  bool version_due_ = false;
  bool rates_due_ = false;
  std::vector<pb::TestRecord> tests_;
  // Those that the leader has yet to get.
  std::map<HostId, std::string> plans_;
  std::map<HostId, std::string> briefings_;
};

}  // namespace ripplemap::controller
