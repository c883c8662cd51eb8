// What the Helm chart's hooks do. Each may be run again after a failure, which throws Error.
#pragma once

#include "roles/chart/volumes.h"

namespace ripplemap::chart {

// Before an install or an upgrade: places the servers, unless `volumes` has no folder, and makes their keys.
void Prepare(Release& release, pb::Cluster cluster, const LocalVolumes& volumes);

// After an install: carries on from the backup that an uninstall left, if any. Agents wait for that, since
// the backup has the budgets and the pause.
void Restore(Release& release);

// After an upgrade: restarts the servers, each once all the others are healthy.
void Roll(Release& release);

// Before an uninstall: stores a backup. If it can't, it only says so, and the data will stay on the nodes.
void Save(Release& release);

// After an uninstall: waits for the pods to end, and runs the DaemonSet `sweeper` until it has cleaned each
// node. If a backup is stored it runs `data_sweeper` instead, and deletes the volumes.
void Clear(Release& release, const std::string& sweeper, const std::string& data_sweeper);

}  // namespace ripplemap::chart
