#include "roles/controller/shard/local_shards.h"

#include <vector>

#include "roles/controller/archive/watched_disk.h"

namespace ripplemap::controller {

std::unique_ptr<Shard> LocalShards::Borrow(const pb::ShardRequest& request) {
  const Grant grant(request.term(), request.grant());
  const absl::MutexLock lock(&mutex_);
  Slot& slot = slots_[request.shard()];
  if (request.has_opening() ? grant <= slot.grant : grant != slot.grant || !slot.shard)
    throw Unavailable("its grant of shard {} has ended", request.shard());
  slot.grant = grant;
  return std::move(slot.shard);
}

pb::ShardReply LocalShards::Step(const pb::ShardRequest& request, const std::stop_token& /*stop*/) {
  RequireWorkingDisk(metrics_);
  if (request.grant() == 0) return {};
  std::unique_ptr<Shard> shard = Borrow(request);
  if (request.has_opening()) {
    shard.reset();  // first, so that two are never in memory
    shard = std::make_unique<Shard>(archive_, catalogs_, metrics_, own_traffic_, request);
  }
  pb::ShardReply reply = shard->Step(request);
  const absl::MutexLock lock(&mutex_);
  Slot& slot = slots_[request.shard()];
  if (slot.grant == Grant(request.term(), request.grant())) {
    slot.used_at = clock_.Steady();
    slot.state_bytes = shard->state_bytes();
    slot.health = shard->health();
    slot.shard = std::move(shard);
  }
  return reply;
}

pb::ShardsHealth LocalShards::ReadHealth(const pb::HealthRequest& request) {
  pb::ShardsHealth all;
  std::vector<std::pair<std::shared_ptr<const HealthBook>, pb::HealthCounts*>> books;
  {
    const absl::MutexLock lock(&mutex_);
    for (const auto& [number, slot] : slots_) {
      std::shared_ptr<const HealthBook> book = slot.health.lock();
      if (!book || clock_.Steady() - slot.used_at >= kIdleLife) continue;
      pb::ShardsHealth::Part& part = *all.add_parts();
      part.set_term(slot.grant.first);
      part.set_grant(slot.grant.second);
      part.set_shard(number);
      part.set_shards(book->shards());
      books.emplace_back(std::move(book), part.mutable_counts());
    }
  }
  for (const auto& [book, counts] : books) *counts = book->Read(request);
  return all;
}

void LocalShards::Sweep() {
  std::vector<std::unique_ptr<Shard>> idle;  // freeing is slow, so it waits until the lock is gone
  const absl::MutexLock lock(&mutex_);
  double shards = 0;
  double state_bytes = 0;
  for (auto& [number, slot] : slots_) {
    if (clock_.Steady() - slot.used_at < kIdleLife) {
      ++shards;
      state_bytes += static_cast<double>(slot.state_bytes);
    } else if (slot.shard) {
      idle.push_back(std::move(slot.shard));
    }
  }
  metrics_.Gauge("controller_shards", "Shards of the callers that this controller runs").Set(shards);
  metrics_.Gauge("state_bytes", "Their saved state, before compression").Set(state_bytes);
}

}  // namespace ripplemap::controller
