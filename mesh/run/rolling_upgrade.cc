#include "mesh/run/rolling_upgrade.h"

#include "mesh/deploy/map_watcher.h"

namespace ripplemesh {
namespace {

// For a node to come back, and a collector to catch up.
constexpr double kPauseS = 4;

}  // namespace

RollingUpgrade::RollingUpgrade(Crew& crew, double from_s) : crew_(crew), next_s_(from_s) {
  for (const char* role : {"etcd", "collector", "controller", "detector", "agent"}) {
    for (Crew::Member& member : crew.members()) {
      if (member.role == role) waiting_.push_back(&member);
    }
  }
}

void RollingUpgrade::Step(double now_s, const ripplemap::pb::Map& map) {
  if (now_s < next_s_ || waiting_.empty()) return;
  if (!before_) before_ = map;
  // The controllers go together, as the upgrade steps say: an older one refuses a newer one's map.
  for (bool more = true; more;) {
    Crew::Member& member = *waiting_.front();
    crew_.Upgrade(member);
    waiting_.pop_front();
    more = member.role == "controller" && !waiting_.empty() && waiting_.front()->role == "controller";
  }
  next_s_ = now_s + kPauseS;
}

Json RollingUpgrade::Report(const ripplemap::pb::Map& map) const {
  const ripplemap::pb::Map& before = before_ ? *before_ : map;
  Json lost = Json::array();
  for (const ripplemap::pb::Edge& edge : AddedEdges(map, before)) {
    lost.push_back(fmt::format("{} {} {}", edge.from(), edge.kind(), edge.to()));
  }
  return {{"ended_s", next_s_},
          {"nodes_left", waiting_.size()},
          {"edges_before", before.edges_size()},
          {"edges_lost", lost}};
}

}  // namespace ripplemesh
