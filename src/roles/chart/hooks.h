// What the Helm chart's hooks do. Each may be run again after a failure, which throws Error.
#pragma once

#include "roles/chart/volumes.h"

namespace ripplemap::chart {

// What the hooks run on the nodes.
struct Manifests {
  std::string mover;    // a pod on the node @NODE@ that runs the hook @HOOK@ on the folder of server @NUMBER@
  std::string sweeper;  // a DaemonSet that removes what agents have left
  std::string data_sweeper;  // the same, and the servers' folders too
};

// What an uninstall does with the servers' folders.
enum class Parting { kKeep, kPack, kDelete };

// Before an install or an upgrade: places the servers, unless `volumes` has no folder, gives them what an
// uninstall has packed, and makes their keys.
void Prepare(Release& release, pb::Cluster cluster, const LocalVolumes& volumes, const Manifests& manifests);

// After an upgrade: restarts the servers, each once all the others are healthy.
void Roll(Release& release);

// After an uninstall: waits for the pods to end, and cleans each node. If any server's folder is to be packed
// and can't be, it says why, and keeps them all.
void Clear(Release& release, Parting parting, const Manifests& manifests);

}  // namespace ripplemap::chart
