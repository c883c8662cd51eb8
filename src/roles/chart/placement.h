// Chooses the Kubernetes nodes on whose own disks the chart's servers keep their data.
#pragma once

#include <string>
#include <vector>

namespace ripplemap::chart {

struct Candidate {
  std::string name;
  std::string zone;     // empty if the node has no such label
  bool usable = false;  // a new server may go there
};

struct Seat {
  std::string node;
  std::string machine;  // what fails as one, and so never has both copies: the zone, or else the node
  friend bool operator==(const Seat&, const Seat&) = default;
};

// `before` has the node of each server, or "" for a new one. A server stays where it is while that node
// exists. Others go to the zones that have the fewest. The first `voters` also run controllers, so zones
// count as machines only if each of those has its own. With under three nodes, all share one, as a trial.
// Throws Error if there are too few nodes otherwise.
std::vector<Seat> PlaceServers(const std::vector<Candidate>& nodes, const std::vector<std::string>& before,
                               size_t voters);

}  // namespace ripplemap::chart
