#pragma once

#include "mesh/deploy/crew.h"
#include "mesh/estate/run.h"

namespace ripplemesh::estate {

// The cluster's nodes on this machine. Use it from one thread that outlives it.
class Servers {
 public:
  // Starts them. `run` must outlive it.
  explicit Servers(const Run& run);

  // Kills and restarts them by the timetable, until it ends. Returns what each had used by each span's start.
  Json Follow();
  std::filesystem::path logs() const { return run_.data / "logs"; }

 private:
  // Whether the node must be down in that span.
  bool IsDown(const ClusterNode& node, ripplemap::SpanId span) const;
  void LearnWhoLeads();

  const Run& run_;
  const Deployment deployment_;
  Crew crew_;
  std::string leader_;
};

}  // namespace ripplemesh::estate
