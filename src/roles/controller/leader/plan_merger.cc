#include "roles/controller/leader/plan_merger.h"

#include <utility>

#include "engine/mapper/plan_shares.h"

namespace ripplemap::controller {

void PlanMerger::SetCatalog(const Catalog& catalog) {
  bare_plans_.clear();
  for (HostId host = 0; host < catalog.host_count(); ++host) {
    bare_plans_.push_back(BarePlan(catalog, host));
    new_plans_.insert(new_plans_.end(), host);
  }
}

void PlanMerger::Add(uint32_t shard, pb::ShardReply reply) {
  Shares& shares = shards_.at(shard);
  for (auto& [host, plan] : *reply.mutable_plans()) {
    new_plans_.insert(host);
    shares.plans[host] = std::move(plan);
  }
  for (auto& [host, briefing] : *reply.mutable_briefings()) {
    new_briefings_.insert(host);
    shares.briefings[host] = std::move(briefing);
  }
}

void PlanMerger::SetStopped(uint32_t shard, bool stopped) {
  if (std::exchange(shards_.at(shard).stopped, stopped) == stopped) return;
  for (const auto& [host, plan] : shards_[shard].plans) new_plans_.insert(host);
}

std::string PlanMerger::PlanOf(HostId host) const {
  std::string joined = bare_plans_.at(host);
  for (const Shares& shares : shards_) {
    const auto found = shares.plans.find(host);
    if (found != shares.plans.end() && !shares.stopped) joined += found->second;
  }
  return joined;
}

PlanBoard::Plans PlanMerger::TakePlans() {
  PlanBoard::Plans plans;
  for (const HostId host : std::exchange(new_plans_, {})) plans[host] = PlanOf(host);
  return plans;
}

std::map<HostId, std::string> PlanMerger::TakeBriefings() {
  std::map<HostId, std::string> briefings;
  for (const HostId host : std::exchange(new_briefings_, {})) {
    std::string& joined = briefings[host];
    for (const Shares& shares : shards_) {
      if (const auto found = shares.briefings.find(host); found != shares.briefings.end())
        joined += found->second;
    }
  }
  return briefings;
}

}  // namespace ripplemap::controller
