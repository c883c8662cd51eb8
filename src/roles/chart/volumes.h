// Where there is no volume provisioner, each server gets a PersistentVolume that is a folder of one node.
// That also ties the server to the node.
#pragma once

#include "proto/cluster.pb.h"
#include "roles/chart/release.h"

namespace ripplemap::chart {

struct LocalVolumes {
  std::string folder;         // on the nodes
  std::string node_selector;  // as for kubectl. The taints of nodes that it selects are taken to be tolerated
};

// Makes the volumes that are missing, or whose node is gone, and gives each of the cluster's nodes its
// machine. The nodes at the Nth address are the pod ripplemap-server-N.
void ProvideVolumes(Release& release, const LocalVolumes& volumes, pb::Cluster& cluster);

// The node of each of the release's volumes, in the servers' order.
std::vector<std::string> NodesOfServers(Release& release);

// Deletes the volumes and their claims, but not the folders.
void DeleteVolumes(Release& release);

}  // namespace ripplemap::chart
