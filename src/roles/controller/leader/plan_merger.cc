#include "roles/controller/leader/plan_merger.h"

#include <span>
#include <utility>

#include "engine/mapper/plans/plan_shares.h"
#include "roles/controller/shard/pieces.h"

namespace ripplemap::controller {

void PlanMerger::Shares::Resize(size_t hosts) {
  shares_.resize(hosts * shards_);
  kept_.resize(hosts);
  changed_.resize(hosts);
}

void PlanMerger::Shares::Add(uint32_t shard, pb::PiecesByHost news) {
  const pb::PiecesByHost& kept = news_.emplace_back(std::move(news));
  if (kept.hosts_size() != kept.pieces().sizes_size()) throw Error("shard {} sent a malformed list", shard);
  auto host = kept.hosts().begin();
  for (const std::string_view share : Split(kept.pieces())) {
    changed_.at(*host) = true;
    shares_[*host++ * shards_ + shard] = share;
  }
}

std::vector<HostId> PlanMerger::Shares::TakeChanged() {
  std::vector<HostId> hosts;
  for (HostId host = 0; host < changed_.size(); ++host) {
    if (!changed_[host]) continue;
    changed_[host] = false;
    hosts.push_back(host);
    const auto shares = std::span(shares_).subspan(host * shards_, shards_);
    size_t bytes = 0;
    for (const std::string_view share : shares) bytes += share.size();
    std::vector<char> all;
    all.reserve(bytes);
    for (std::string_view& share : shares)
      share = {std::to_address(all.insert(all.end(), share.begin(), share.end())), share.size()};
    kept_[host] = std::move(all);
  }
  news_.clear();
  return hosts;
}

void PlanMerger::SetCatalog(const Catalog& catalog) {
  bare_plans_.clear();
  for (HostId host = 0; host < catalog.host_count(); ++host) bare_plans_.push_back(BarePlan(catalog, host));
  plans_.Resize(catalog.host_count());
  briefings_.Resize(catalog.host_count());
  plans_.TouchAll();
}

void PlanMerger::FollowLeases(const Catalog& catalog, std::span<const HostId> changed) {
  for (const HostId host : changed) {
    const std::string before = std::exchange(bare_plans_.at(host), BarePlan(catalog, host));
    if (before != bare_plans_[host]) plans_.Touch(host);
  }
}

void PlanMerger::Add(uint32_t shard, pb::ShardReply reply) {
  plans_.Add(shard, std::move(*reply.mutable_plans()));
  briefings_.Add(shard, std::move(*reply.mutable_briefings()));
}

void PlanMerger::SetStopped(uint32_t shard, bool stopped) {
  if (stopped_.at(shard) != stopped) plans_.TouchAll();
  stopped_[shard] = stopped;
}

PlanMerger::ByHost PlanMerger::TakePlans() {
  ByHost plans;
  std::string joined;
  for (const HostId host : plans_.TakeChanged()) {
    joined = bare_plans_[host];
    for (uint32_t shard = 0; shard < stopped_.size(); ++shard) {
      if (!stopped_[shard]) joined += plans_.Of(host, shard);
    }
    plans.emplace_hint(plans.end(), host, joined);
  }
  return plans;
}

PlanMerger::ByHost PlanMerger::TakeBriefings() {
  ByHost briefings;
  std::string joined;
  for (const HostId host : briefings_.TakeChanged()) {
    joined.clear();
    for (uint32_t shard = 0; shard < stopped_.size(); ++shard) joined += briefings_.Of(host, shard);
    briefings.emplace_hint(briefings.end(), host, joined);
  }
  return briefings;
}

}  // namespace ripplemap::controller
