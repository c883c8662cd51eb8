#pragma once

#include <string>
#include <vector>

#include "proto/move.pb.h"
#include "questions/query/graph.h"
#include "questions/report/report.h"
#include "questions/source/control.h"

namespace ripplemap::monitor {

struct MoveQuestion {
  std::vector<std::string> names;  // of services, or of labels, hosts or sites that stand for whole services
  std::string rtt;                 // what a round trip between them and the rest gains, such as "20ms"
  uint32_t limit = 0;              // of each list
};

// What each entry point loses if those services move away. round_trips.h has the method. `cluster` counts the
// round trips, and is null for a map that is not the current one. Throws Error for a bad question.
pb::Move PlanMove(Control* cluster, const query::Graph& graph, const MoveQuestion& question);

report::Report Describe(const pb::Move& answer);

}  // namespace ripplemap::monitor
