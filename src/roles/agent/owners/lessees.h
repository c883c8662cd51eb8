#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "formats/records/batch.h"
#include "proto/plan.pb.h"

namespace ripplemap {

// Finds the sockets of the plan's leased instances. A plan names a pod or a program, and never a socket, so
// nothing is held unless that very one has been seen to listen. Not thread-safe.
class Lessees {
 public:
  void SetPlan(const pb::HostPlan& plan) { plan_ = plan; }
  bool empty() const;

  // Takes the owners that run and listen now. Returns whether Placed() has changed by that.
  bool Follow(const std::set<const OwnerRecord*>& servers);

  // The plan with an instance for each lease that has sockets. Each keeps its one lease.
  pb::HostPlan Placed() const;

 private:
  pb::HostPlan plan_;
  std::map<std::string, std::set<ListenerRecord>> sockets_;  // by the lease's ID
};

}  // namespace ripplemap
