#pragma once

#include <deque>

#include "mesh/deploy/crew.h"
#include "mesh/deploy/report.h"
#include "proto/map.pb.h"

namespace ripplemesh {

// Replaces an older `ripplemap` with this build's, on one node or agent at a time, while the traffic goes on.
// Times are seconds of traffic.
class RollingUpgrade {
 public:
  // `crew` must outlive it.
  RollingUpgrade(Crew& crew, double from_s);

  // Upgrades the next node if its time has come. `map` is the newest. Throws Error.
  void Step(double now_s, const ripplemap::pb::Map& map);

  // When it ended, how many nodes are left, and which edges of the older program's map `map` lacks.
  Json Report(const ripplemap::pb::Map& map) const;

 private:
  Crew& crew_;
  std::deque<Crew::Member*> waiting_;
  double next_s_;
  std::optional<ripplemap::pb::Map> before_;
};

}  // namespace ripplemesh
