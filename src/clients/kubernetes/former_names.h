#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <string>

#include "proto/lease.pb.h"

namespace ripplemap::kubernetes {

// The names that a cluster's workloads had before the cluster was renamed. Not thread-safe.
class FormerNames {
 public:
  // `known` is from earlier watches, of all clusters.
  FormerNames(std::string cluster, const pb::Leases& known);

  // Notes that the cluster once had this name. Returns whether any workload has gained one by that.
  bool AddCluster(const std::string& former);
  // By its name on the map.
  std::set<std::string> Of(const std::string& workload) const;

 private:
  using ByWorkload = absl::flat_hash_map<std::string, std::set<std::string>>;  // by NAMESPACE/WORKLOAD

  const std::string cluster_;
  ByWorkload own_;
  absl::flat_hash_map<std::string, ByWorkload> other_clusters_;
};

}  // namespace ripplemap::kubernetes
