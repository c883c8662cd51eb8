#include "roles/controller/leader/plan_merger.h"

#include <utility>

#include "engine/mapper/shards.h"
#include "questions/source/packing.h"
#include "roles/controller/leader/plan_limits.h"

namespace ripplemap::controller {

void PlanMerger::Add(uint32_t shard, pb::ShardReply reply) {
  Shares& shares = shards_.at(shard);
  for (auto& [host, plan] : *reply.mutable_plans()) {
    new_plans_.insert(host);
    shares.plans[host] = std::move(plan);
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

std::string PlanMerger::PlanOf(HostId host) const {
  std::string joined;
  for (const Shares& shares : shards_) {
    const auto found = shares.plans.find(host);
    if (found == shares.plans.end()) continue;
    if (!shares.stopped) {
      joined += found->second;
      continue;
    }
    auto plan = ParseMessage<pb::HostPlan>(found->second);
    for (pb::InstancePlan& instance : *plan.mutable_instances()) ClearRules(instance);
    plan.AppendToString(&joined);
  }
  return joined;
}

PlanBoard::Plans PlanMerger::TakePlans() {
  PlanBoard::Plans plans;
  for (const HostId host : std::exchange(new_plans_, {})) plans[host] = PlanOf(host);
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
