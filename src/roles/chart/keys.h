// Keeps the folders that `init` writes as Secrets, one for each folder, so that a node is given only the keys
// of its own pods.
#pragma once

#include "proto/cluster.pb.h"
#include "roles/chart/servers.h"

namespace ripplemap::chart {

// Writes the Secrets, or brings them up to date. Keys are kept, and configs follow `cluster`. Any change
// outdates the servers' pods.
void StoreFolders(Release& release, const pb::Cluster& cluster);

// That of the cluster in which the servers run. Nothing if they watch none.
std::optional<std::string> OwnClusterName(const pb::ControllerConfig& controller);

// That of the stored configs. Nothing if the namespace has none.
std::optional<Layout> ConfiguredLayout(Release& release);

}  // namespace ripplemap::chart
