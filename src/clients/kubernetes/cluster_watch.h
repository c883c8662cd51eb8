#pragma once

#include <functional>
#include <stop_token>
#include <vector>

#include "clients/kubernetes/api_client.h"
#include "plumbing/base/clock.h"
#include "proto/config.pb.h"
#include "proto/lease.pb.h"

namespace ripplemap::kubernetes {

// The clusters in a controller's config, with their defaults filled in. Throws Error, naming the field.
std::vector<pb::KubernetesCluster> ClustersOf(const pb::Config& config);

ApiAccess AccessTo(const pb::KubernetesCluster& cluster);

// Follows a cluster until the stop, through any failure. It reports on the calling thread: the whole cluster
// first, and then what changes, how far it is sure, and what keeps it from being surer.
// `known` has the workloads and instances that earlier watches found.
void WatchCluster(const pb::KubernetesCluster& cluster, pb::Leases known, const Clock& clock,
                  const std::function<void(pb::SourceReport)>& report, const std::stop_token& stop);

}  // namespace ripplemap::kubernetes
