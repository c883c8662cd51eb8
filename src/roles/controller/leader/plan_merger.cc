#include "roles/controller/leader/plan_merger.h"

#include <list>
#include <utility>

#include "engine/mapper/shards.h"
#include "roles/controller/leader/plan_limits.h"

namespace ripplemap::controller {

void PlanMerger::Add(uint32_t shard, pb::ShardReply reply) {
  Shares& shares = shards_.at(shard);
  for (pb::HostPlan& plan : *reply.mutable_plans()) {
    new_plans_.insert(plan.host());
    shares.plans[plan.host()].Swap(&plan);
  }
  for (pb::Briefing& briefing : *reply.mutable_briefings()) {
    new_briefings_.insert(briefing.host());
    shares.briefings[briefing.host()].Swap(&briefing);
  }
}

void PlanMerger::SetStopped(uint32_t shard, bool stopped) {
  if (std::exchange(shards_.at(shard).stopped, stopped) == stopped) return;
  for (const auto& [host, plan] : shards_[shard].plans) new_plans_.insert(host);
}

pb::HostPlan PlanMerger::PlanOf(HostId host) const {
  std::vector<const pb::HostPlan*> parts;
  std::list<pb::HostPlan> cleared;
  for (const Shares& shares : shards_) {
    const auto found = shares.plans.find(host);
    if (found == shares.plans.end()) continue;
    parts.push_back(&found->second);
    if (!shares.stopped) continue;
    parts.back() = &cleared.emplace_back(found->second);
    for (pb::InstancePlan& instance : *cleared.back().mutable_instances()) ClearRules(instance);
  }
  return MergePlans(parts);
}

std::vector<pb::HostPlan> PlanMerger::TakePlans() {
  std::vector<pb::HostPlan> plans;
  for (const HostId host : std::exchange(new_plans_, {})) plans.push_back(PlanOf(host));
  return plans;
}

std::vector<pb::Briefing> PlanMerger::TakeBriefings() {
  std::vector<pb::Briefing> briefings;
  for (const HostId host : std::exchange(new_briefings_, {})) {
    std::vector<const pb::Briefing*> parts;
    for (const Shares& shares : shards_) {
      const auto found = shares.briefings.find(host);
      if (found != shares.briefings.end()) parts.push_back(&found->second);
    }
    briefings.push_back(MergeBriefings(parts));
  }
  return briefings;
}

}  // namespace ripplemap::controller
