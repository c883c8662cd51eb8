#pragma once

#include <deque>
#include <optional>
#include <string>

#include "mesh/audit/capture.h"
#include "mesh/audit/wire_audit.h"

namespace ripplemap {

// Of a TimerProbe whose stalls IsByStall reads.
inline constexpr Micros kProbeSleep = 200;

// How much of that time they cover. They must not overlap.
Micros TimeStalled(const std::vector<ripplemesh::Stall>& stalls, Micros from, Micros until);

// Whether the machine took all of the sender's wait that a hold of the allowed length did not. `stalls` are
// those of a thread of the client's rank. Both lists are a TimerProbe's.
bool IsByStall(const ripplemesh::Resend& resend, const std::vector<ripplemesh::Stall>& stalls,
               const std::vector<ripplemesh::Stall>& late_ticks);

// Accounts for each segment that TCP sends again in a TestNetwork whose load runs on the caller's one CPU.
//
// Linux leaves the end of a reply unacknowledged until its client has read it, and probes after 4 ms. So a
// stall of that CPU draws resends with no agent at all. One is laid to the machine only if it was such a
// probe, its first copy had reached the client, and IsByStall().
class ResendWatch {
 public:
  struct Result {
    int64_t unexplained = 0;  // with the segments that came out of order, or that the capture missed
    std::vector<ripplemesh::Stall> stalls;
    std::string details;
  };

  explicit ResendWatch(const std::string& client_node);
  Result Finish();

 private:
  // To audit them at once would keep the load from its CPU.
  std::deque<ripplemesh::Segment> seen_;
  std::deque<ripplemesh::Segment> detours_;
  std::optional<ripplemesh::Capture> capture_;
  std::optional<ripplemesh::Capture> detour_capture_;
  ripplemesh::TimerProbe probe_;
};

}  // namespace ripplemap
