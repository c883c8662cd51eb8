// What the Helm chart's hooks do. Each may be cut short at any point, and run again. Failures throw Error.
#pragma once

#include "proto/cluster.pb.h"
#include "roles/chart/release.h"

namespace ripplemap::chart {

// What the chart makes of its values.
struct Values {
  pb::Cluster cluster;  // the nodes at its Nth address are server N. It has none if there are only agents
  std::string storage_class;
  std::string storage_size;        // that each claim asks for, if there is a storage class
  std::string node_folder;         // for new volumes, if there is no storage class
  std::string node_selector;       // likewise
  std::string tolerations = "[]";  // likewise, as JSON
  std::string digest;  // of the values. Each server's pod notes that of the values from which it was made
  bool accept_deleting_class = false;
  bool delete_data = false;
  std::string unpacker;  // the manifests of two errands, and of the DaemonSet that cleans up after agents
  std::string eraser;
  std::string sweeper;
};

// Before an install or an upgrade: gives the servers the data that is there, or refuses. It places new
// servers, and makes their keys. The agents keep their pods from here until Roll has succeeded.
void Prepare(Release& release, const Values& values);

// After an install with a storage class: waits for the servers' volumes, and has them outlast the namespace.
void KeepVolumes(Release& release, const Values& values);

// After an upgrade: restarts the outdated servers in turn, and then the agents if their pods or
// settings have changed.
void Roll(Release& release, const Values& values);

// After an uninstall: removes what agents have left. The servers' data stays, unless `delete_data` is set.
void Clear(Release& release, const Values& values);

}  // namespace ripplemap::chart
