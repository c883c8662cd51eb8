// What the agent tells operators about itself.
#pragma once

#include <map>

#include "plumbing/metrics/metrics.h"
#include "proto/collector.pb.h"
#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// Counts requests, trials and holds from this agent's start, though the kernel's counts outlive agents.
class InstanceCounts {
 public:
  // `programs` must outlive this.
  explicit InstanceCounts(const Programs& programs);

  void SetPlan(const pb::HostPlan& plan);
  // Fills in the totals, and the instances of the last plan.
  void Report(pb::AgentHealth& health) const;

 private:
  const Programs& programs_;
  std::map<uint32_t, pb::AgentHealth::Instance> at_start_;  // by port
  std::map<uint32_t, uint32_t> service_by_port_;
};

void ExportMetrics(const pb::AgentHealth& health, const volatile Counters& counters, Metrics& metrics);

}  // namespace ripplemap
