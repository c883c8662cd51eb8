#pragma once

#include <deque>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "engine/catalog/catalog.h"
#include "proto/leader.pb.h"

namespace ripplemap::controller {

// Keeps each shard's share of each host's plan and briefing, and joins those that change. Both stay as
// bytes, which take a fraction of the memory and the time. Not thread-safe.
class PlanMerger {
 public:
  using ByHost = std::map<HostId, std::string>;

  explicit PlanMerger(uint32_t shards) : stopped_(shards), plans_(shards), briefings_(shards) {}

  // Makes every host's plan new.
  void SetCatalog(const Catalog& catalog);
  // For other leases of the same version.
  void FollowLeases(const Catalog& catalog, std::span<const HostId> changed);
  // Throws Error if the reply is malformed.
  void Add(uint32_t shard, pb::ShardReply reply);
  // A stopped shard's rules are left out.
  void SetStopped(uint32_t shard, bool stopped);

  // Of the hosts for which something has changed since the last call.
  ByHost TakePlans();
  ByHost TakeBriefings();

 private:
  class Shares {
   public:
    explicit Shares(uint32_t shards) : shards_(shards) {}

    void Resize(size_t hosts);
    void Add(uint32_t shard, pb::PiecesByHost news);
    void Touch(HostId host) { changed_.at(host) = true; }
    void TouchAll() { changed_.assign(changed_.size(), true); }
    // The hosts that have changed since the last call.
    std::vector<HostId> TakeChanged();
    std::string_view Of(HostId host, uint32_t shard) const { return shares_[size_t{host} * shards_ + shard]; }

   private:
    size_t shards_;
    std::vector<std::string_view> shares_;  // into `kept_`, or since the last TakeChanged into `news_`
    std::vector<std::vector<char>> kept_;   // by host
    std::deque<pb::PiecesByHost> news_;
    std::vector<bool> changed_;
  };

  std::vector<std::string> bare_plans_;  // by host
  std::vector<bool> stopped_;
  Shares plans_;
  Shares briefings_;
};

}  // namespace ripplemap::controller
