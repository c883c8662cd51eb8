#pragma once

#include <string>

#include "roles/controller/simulation/world.h"

namespace ripplemap::controller::simulation {

struct Outcome {
  std::string failure;  // the first promise that was broken, or ""
  uint32_t versions = 0;
  int commands = 0;  // that were confirmed
  int faults = 0;

  bool operator==(const Outcome&) const = default;
};

// Runs a cluster through half a minute of clients and faults, ends the faults but for a site that may be lost
// for good, and gives it a minute to recover.
//
// Machines crash, links are cut, calls are lost or late, etcd's members die, and a controller may find a
// second etcd. One controller at a time gets an old or an empty disk. Or all get old ones: the cluster may
// then refuse to serve, but no version may go back.
//
// With `etcd_start`, etcd is starved of CPU from the first fault on, and for good. It then takes that long to
// start, and the cluster has ten times as long more to recover.
Outcome RunSchedule(uint64_t seed, Bug bug = Bug::kNone, Micros etcd_start = 0);

}  // namespace ripplemap::controller::simulation
