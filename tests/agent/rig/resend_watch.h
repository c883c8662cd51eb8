#pragma once

#include <deque>
#include <optional>
#include <string>

#include "mesh/audit/capture.h"
#include "mesh/audit/timer_probe.h"

namespace ripplemap {

// Accounts for each segment that TCP sends again in a TestNetwork whose load runs on the caller's one CPU.
//
// Linux leaves the end of a reply unacknowledged until its client has read it, and probes after 4 ms. So a
// stall of that CPU draws resends with no agent at all. One is laid to the machine only if it was such a
// probe, its first copy had reached the client, and a thread of the client's rank was seen to wait for the
// CPU.
class ResendWatch {
 public:
  struct Result {
    int64_t by_stalls = 0;
    int64_t unexplained = 0;  // with the segments that came out of order, or that the capture missed
    std::vector<ripplemesh::Stall> stalls;
    std::string details;
  };

  explicit ResendWatch(const std::string& client_node);
  Result Finish();

 private:
  std::deque<ripplemesh::Segment> seen_;  // to audit them at once would keep the load from its CPU
  std::optional<ripplemesh::Capture> capture_;
  ripplemesh::TimerProbe probe_;
};

}  // namespace ripplemap
