#pragma once

#include <map>
#include <memory>
#include <string>

#include "plumbing/rpc/rpc.h"
#include "roles/controller/shard/local_shards.h"

namespace ripplemap::controller {

// A shard that has just moved is on two controllers, so only each one's newest grant counts.
pb::HealthCounts JoinHealth(const pb::HealthRequest& request, pb::ShardsHealth all);

// Asks every controller, of which this one is `own_name`. Throws Unavailable if no shard answers.
pb::HealthCounts GatherHealth(const pb::HealthRequest& request, const std::string& own_name, LocalShards& own,
                              const std::map<std::string, std::shared_ptr<WatchedChannel>>& controllers);

}  // namespace ripplemap::controller
