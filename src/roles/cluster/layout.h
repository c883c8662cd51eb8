// Where a cluster's nodes live, and the config that follows from it for each of them.
#pragma once

#include <string>

#include "proto/catalog.pb.h"
#include "proto/cluster.pb.h"

namespace ripplemap {

inline constexpr int kPortsPerNode = 4;

// Gives each node that lacks them a name and a port. Throws Error, naming the field, if a node is badly
// described, a role is missing, or a site of the catalog has fewer than two collectors.
void CompleteCluster(pb::Cluster& cluster, const pb::Catalog& catalog);

// The fewest nodes that survive any one failure, on free ports of loopback.
pb::Cluster LocalCluster(const pb::Catalog& catalog);

// The settings that a new node starts with.
pb::Config NewNodeConfig(const pb::Cluster& cluster, const pb::Cluster::Node& node);
pb::Config NewAgentConfig(const pb::Cluster& cluster, const std::string& host);

// Replaces the config's lists of nodes with those that its role needs.
void SetPeers(const pb::Cluster& cluster, pb::Config& config);

}  // namespace ripplemap
