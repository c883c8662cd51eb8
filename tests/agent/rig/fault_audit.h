#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "mesh/audit/wire_audit.h"
#include "tests/agent/rig/load.h"

namespace ripplemap {

struct FaultAuditOptions {
  int faults = 200;
  double rate = 2000;
  int cpus = 4;                // that everything runs on, and that the timer probe watches
  bool prompt_clients = true;  // see LoadClient
  bool keep_alive = true;      // or else each request has a connection of its own
  uint64_t seed = 1;
};

struct FaultAuditResult {
  ripplemesh::WireReport wire;
  LoadClient::Totals load;
  uint64_t capture_drops = 0;
  uint64_t late_clients = 0;           // resends that are left out of `wire`
  uint64_t holds_across_faults = 0;    // that were under way when a signal was sent
  Micros latest_hold_after_fault = 0;  // how long after a kill or a freeze a new hold still began
  bool stalled = false;                // so that the agent was forbidden to make enough holds

  bool Passed() const;
  std::string ToString() const;
};

// Kills, freezes and stops an agent in turn, at random moments, while it spends its whole budget on both
// kinds of hold, and audits the wire.
FaultAuditResult RunFaultAudit(const FaultAuditOptions& options);

}  // namespace ripplemap
