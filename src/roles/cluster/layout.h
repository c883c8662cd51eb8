// Where a cluster's nodes live, and the config that follows from it for each of them.
#pragma once

#include <string>

#include "plumbing/base/endpoint.h"
#include "proto/catalog.pb.h"
#include "proto/cluster.pb.h"

namespace ripplemap {

inline constexpr int kPortsPerNode = 4;

// Gives each node that lacks them a name and a port. Throws Error, naming the field, if a node is badly
// described, a role is missing, or the loss of one machine could lose both copies of something. A
// trial may do that, but still needs two collectors in each site of the catalog.
void CompleteCluster(pb::Cluster& cluster, const pb::Catalog& catalog);

// Each throws Error if no node matches. The cluster must be complete, so that no node takes another's name.
void RemoveNode(const std::string& name, pb::Cluster& cluster);
// Its hosts get no agents' folders any more, so they leave `catalog`, with the services that ran only there.
void RemoveSite(const std::string& site, pb::Cluster& cluster, pb::Catalog& catalog);
void NameMachine(const std::string& address, const std::string& machine, pb::Cluster& cluster);

// Whether all of its nodes are on one machine.
bool IsTrial(const pb::Cluster& cluster);
inline constexpr const char* kTrialWarning =
    "This is a one-machine trial: if this machine or its disk is lost, so are the records and the map.";

// The fewest nodes that survive any one failure, on free ports of loopback.
pb::Cluster LocalCluster(const pb::Catalog& catalog);

// The settings that a new node starts with.
pb::Config NewNodeConfig(const pb::Cluster& cluster, const pb::Cluster::Node& node);
pb::Config NewAgentConfig(const pb::Cluster& cluster, const std::string& host);
// Without the keys.
pb::Joining NewJoining(const pb::Cluster& cluster, const pb::Cluster::Node& controller);

// Has a node that was at `before` listen at its new place. An address or port that the operator chose
// is kept, and so is a listener that is off.
void MoveListeners(const Endpoint& before, const pb::Cluster::Node& node, pb::Config& config);

// Replaces the config's lists of nodes with those that its role needs.
void SetPeers(const pb::Cluster& cluster, pb::Config& config);

}  // namespace ripplemap
