#pragma once

#include <deque>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "mesh/deploy/deployment.h"
#include "mesh/faults/history/history.h"

namespace ripplemesh {

struct PlannedFault {
  Fault::Kind kind = Fault::KILL;
  std::vector<std::string> nodes;
  Micros after = 0;  // from the start of its round
  Micros lasts = 0;
  uint64_t seed = 0;                                       // for the damage that it does
  std::vector<std::pair<std::string, std::string>> links;  // of a partial cut: from and to
  bool whole_site = false;
  std::string leader_of;  // a role. In the place of `nodes`, it strikes the one that leads when it begins
};

// Faults that begin on a cluster that is well.
struct Round {
  std::vector<PlannedFault> faults;
  bool alone = false;  // one fault on one machine, to time the recovery
};

// Whether nodes of this role keep anything.
bool HasDisk(const std::string& role);

// The lab's nodes that share a machine: in the first site two collectors, and in each site its last collector
// with one node of each other role. An older program can't be told of that, so it gets none.
using SharedMachines = std::vector<std::vector<std::string>>;
SharedMachines ShareMachines(const Deployment& deployment);

// Draws rounds from a seed alone. In a round, any nodes may be stopped, cut off or lose power, each once. But
// only one of the machines that keep copies of the same data loses what is on its disks.
class Schedule {
 public:
  // If the deployment starts with an older program, the first storms each begin by upgrading some nodes, in
  // the changelog's order.
  Schedule(const Deployment& deployment, uint64_t seed);

  Round Next();
  bool upgrading() const { return !upgrades_.empty(); }

 private:
  Round DrawStorm();
  PlannedFault DrawForOneMachine();
  PlannedFault DrawAlone();
  PlannedFault DrawForMany();
  PlannedFault DrawPartialCut();
  std::vector<std::string> NodesLike(const std::string& role, std::optional<uint32_t> site) const;
  bool Fits(const PlannedFault& fault, const Round& round) const;
  const ClusterNode& Find(const std::string& name) const;

  std::vector<ClusterNode> nodes_;  // agents too
  SharedMachines machines_;
  std::deque<PlannedFault> upgrades_;
  std::mt19937_64 random_;
  uint64_t rounds_ = 0;
};

}  // namespace ripplemesh
