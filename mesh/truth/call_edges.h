#pragma once

#include <vector>

#include "mesh/model/mesh.h"
#include "mesh/truth/timing.h"
#include "mesh/truth/traffic.h"

namespace ripplemesh {

// Where a call stands in its endpoint's steps.
struct CallPlace {
  uint32_t position = 1;               // 1 + the earlier steps that wait for a call
  std::vector<uint32_t> predecessors;  // the services awaited in the last of those steps
  double own_work_ms = 0;              // median work, and half of each batch period, since that step
  bool after_reply = false;
  bool awaited = true;
};

// A true `calls` edge, with what makes it easy or hard to find. Rates are a second.
struct CallEdge {
  uint32_t from = 0;
  uint32_t to = 0;
  bool markable = false;  // the caller is
  bool due = false;
  bool own_owner = false;  // the caller shares its process with no other service
  bool exported = false;   // only flow exporters record the caller's hosts
  bool caller_multiplexed = false;
  bool callee_multiplexed = false;
  double caller_instance_requests = 0;  // at its busiest instance
  double requests = 0;
  double connections = 0;
  double calls_per_request = 0;
  // Of the call that is made most often, if several make up the edge.
  CallPlace place;
  Lag lag;
};

// Every `calls` edge of a snapshot, ordered by caller and callee.
std::vector<CallEdge> CallEdges(const Mesh& snapshot, const Traffic& traffic, const Timing& timing);

}  // namespace ripplemesh
