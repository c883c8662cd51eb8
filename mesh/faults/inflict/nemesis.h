#pragma once

#include <map>
#include <string>

#include "mesh/faults/inflict/disk.h"
#include "mesh/faults/inflict/schedule.h"
#include "mesh/faults/watch/clients.h"
#include "mesh/run/live_mesh.h"

namespace ripplemesh {

using Disks = std::map<std::string, Disk>;  // by node

// Gives each node that keeps anything a Disk. Call it before the nodes start.
Disks MakeDisks(const Deployment& deployment, const std::filesystem::path& cluster);

// Tells the cluster and the history of ShareMachines. Call it before the nodes start.
void DeclareMachines(const Deployment& deployment, const std::filesystem::path& cluster,
                     HistoryWriter& history);

// Inflicts faults on a lab, and records them. Like a service manager, it starts again whatever ends by
// itself. Use it from the main thread. Methods throw Error.
class Nemesis {
 public:
  // All four must outlive it.
  Nemesis(LiveMesh& live, Disks& disks, Clients& clients, HistoryWriter& history);

  // Returns once every fault has been undone and the cluster says that it is well, or false if it doesn't
  // come to that.
  bool Play(const Round& round);
  // Stops every controller and etcd member, and starts them with empty disks. Returns whether a controller
  // then says that the map is lost.
  bool EraseControllersAndEtcd();
  // Returns whether every node became well in time.
  bool AwaitWell();

 private:
  Fault Begin(const PlannedFault& planned);
  void End(Fault& fault);
  void AwaitPublication(Micros since);
  void SleepUntil(Micros time);
  void RestartCrashed();
  void RequireWell();
  Program& ProgramOf(const std::string& node) { return live_.crew().Find(node).program; }

  LiveMesh& live_;
  Disks& disks_;
  Clients& clients_;
  HistoryWriter& history_;
  bool maybe_paused_ = false;
};

}  // namespace ripplemesh
