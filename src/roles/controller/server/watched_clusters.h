// Ties the Kubernetes clusters in a controller's config to its leases, and to the joining of agents.
#pragma once

#include "roles/controller/members/doorkeeper.h"

namespace ripplemap::controller {

// A source for each cluster. Throws Error if the config describes one badly.
std::vector<LeaseSource> KubernetesSources(const pb::Config& config);

// Doorkeeper's `review`.
VouchedHost ReviewKubernetesToken(const pb::Config& config, const std::string& token);

}  // namespace ripplemap::controller
