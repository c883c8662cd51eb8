#include "mesh/sim/traffic/followers.h"

#include "engine/recording/follow_planner.h"

namespace ripplemesh::sim {

Followers::Followers(const Program& program, const Links& links)
    : program_(program), links_(links), orders_(links.hosts()), spans_{Windows(program.processes().size())} {}

void Followers::Apply(const ripplemap::pb::HostPlan& plan) {
  ripplemap::pb::Recording recording;
  if (!plan.recording().empty()) recording.ParseFromString(plan.recording(0));
  orders_.at(plan.host()).assign(recording.follows().begin(), recording.follows().end());
}

void Followers::BeginSpan(ripplemap::SpanId span) {
  Windows& windows = spans_.emplace_back(program_.processes().size());
  for (ProcessId id = 0; id < windows.size(); ++id) {
    if (links_.OwnerOf(id) == ripplemap::kUnknownOwner || program_.processes()[id].elsewhere) continue;
    for (const ripplemap::pb::Recording::Follow& order : orders_[program_.processes()[id].host]) {
      if (order.owner() == links_.OwnerOf(id)) windows[id] = ripplemap::FollowedUntil(order, span);
    }
  }
}

Followers::Windows Followers::Take() {
  Windows oldest = std::move(spans_.front());
  spans_.pop_front();
  return oldest;
}

}  // namespace ripplemesh::sim
