#pragma once

#include <deque>
#include <vector>

#include "mesh/sim/traffic/links.h"
#include "mesh/sim/traffic/nanos.h"
#include "proto/plan.pb.h"
#include "proto/recording.pb.h"

namespace ripplemesh::sim {

// Which processes the hosts' agents follow, as their plans say. An owner's key is its place on its host.
// It may be changed only while no region runs.
class Followers {
 public:
  // By process, as Owner::followed_until.
  using Windows = std::vector<ripplemap::Offset>;

  // Both must outlive it.
  Followers(const Program& program, const Links& links);

  // It takes effect with the next span.
  void Apply(const ripplemap::pb::HostPlan& plan);
  void BeginSpan(ripplemap::SpanId span);
  // Gives up the oldest span's.
  Windows Take();

  bool Follows(ProcessId process, Nanos into_span) const {
    return into_span < spans_.back()[process] * kNanosPerMicro;
  }

 private:
  const Program& program_;
  const Links& links_;
  std::vector<std::vector<ripplemap::pb::Recording::Follow>> orders_;  // by host
  std::deque<Windows> spans_;
};

}  // namespace ripplemesh::sim
