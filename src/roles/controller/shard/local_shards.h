#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "plumbing/base/clock.h"
#include "roles/controller/shard/shard.h"
#include "roles/controller/shard/shard_link.h"

namespace ripplemap::controller {

// The shards that a leader has granted to this controller. It serves only each one's newest grant.
class LocalShards final : public ShardLink {
 public:
  // The leader calls several times a second for as long as it wants a shard here.
  static constexpr Micros kIdleLife = 15 * kSecond;

  // The references must outlive it.
  LocalShards(Archive& archive, const Clock& clock, Metrics& metrics, OwnTraffic own_traffic = {})
      : archive_(archive), clock_(clock), metrics_(metrics), own_traffic_(std::move(own_traffic)) {}

  pb::ShardReply Step(const pb::ShardRequest& request, const std::stop_token& stop) override;
  pb::ShardsHealth ReadHealth(const pb::HealthRequest& request);
  // Frees the shards that have been idle for kIdleLife, and updates the metrics. Call it now and then.
  void Sweep();

 private:
  using Grant = std::pair<uint64_t, uint64_t>;  // the term, and the number within it
  struct Slot {
    Grant grant;
    std::unique_ptr<Shard> shard;  // null while a request has it, and after one has failed
    std::weak_ptr<const HealthBook> health;
    Micros used_at = 0;
    size_t state_bytes = 0;
  };

  std::unique_ptr<Shard> Borrow(const pb::ShardRequest& request);

  Archive& archive_;
  CatalogCache catalogs_{archive_};
  const Clock& clock_;
  Metrics& metrics_;
  const OwnTraffic own_traffic_;
  absl::Mutex mutex_;
  std::map<uint32_t, Slot> slots_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap::controller
