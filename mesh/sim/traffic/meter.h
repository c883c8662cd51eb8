#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "mesh/model/mesh.h"
#include "mesh/sim/traffic/links.h"
#include "proto/plan.pb.h"

namespace ripplemesh::sim {

// One span's requests, recorded or not.
struct SpanCounts {
  std::vector<uint32_t> requests;  // by link, as they reached the server
  std::vector<uint32_t> extra_turns = std::vector<uint32_t>(requests.size());  // as in Channel::Peer
  std::vector<ripplemap::Offset> recorded_until;                               // by channel, in true time
};

// Counts requests, and decides from the counts for how much of the next span each channel is recorded, and
// how many of a link's pooled calls earn budget.
class Meter {
 public:
  // Keeps both, and sets the links' `recorded_until`, `earning` and `pool`.
  Meter(const Mesh& mesh, Links& links);

  // Takes effect with the next span.
  void Apply(const ripplemap::pb::HostPlan& plan);

  void Count(LinkId link, uint32_t requests, uint32_t extra_turns, uint64_t busy_us) {
    spans_.back().extra_turns[link] += extra_turns;
    spans_.back().requests[link] += requests;
    busy_us_[link] += busy_us;
  }
  void BeginSpan();
  // Gives up the oldest span, which must have ended.
  SpanCounts Take();

 private:
  const Mesh& mesh_;
  Links& links_;
  std::vector<uint32_t> limits_;              // by channel
  std::vector<uint32_t> longest_request_us_;  // by link, like the next
  std::vector<uint64_t> busy_us_;             // in this span
  std::deque<SpanCounts> spans_;
};

}  // namespace ripplemesh::sim
