// What the agent tells operators about itself.
#pragma once

#include <map>
#include <vector>

#include "plumbing/metrics/metrics.h"
#include "proto/collector.pb.h"
#include "roles/agent/kernel/programs.h"
#include "roles/agent/threads/follower.h"

namespace ripplemap {

// Counts requests, trials and holds from this agent's start, though the kernel's counts outlive agents.
class InstanceCounts {
 public:
  // `programs` must outlive this.
  explicit InstanceCounts(const Programs& programs);

  // `ids` are as LoadPlan returned them.
  void SetPlan(const pb::HostPlan& plan, const std::vector<uint32_t>& ids);
  // Fills in the totals, and the instances of the last plan.
  void Report(pb::AgentHealth& health);

 private:
  const Programs& programs_;
  std::map<uint32_t, pb::AgentHealth::Instance> last_read_;  // by ID, like the next
  std::map<uint32_t, pb::AgentHealth::Instance> planned_;
  pb::AgentHealth totals_;
};

void ExportMetrics(const pb::AgentHealth& health, const volatile Counters& counters,
                   const Follower::Counts& threads, Metrics& metrics);

}  // namespace ripplemap
