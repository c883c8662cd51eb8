#pragma once

#include <map>

#include "plumbing/rpc/watched_channel.h"
#include "proto/plan.pb.h"
#include "roles/controller/sources/source.h"

namespace ripplemap::controller {

// The source of joined hosts and adopted services. It fetches what agents have told each of the controllers.
// It says nothing in a cluster that has neither, so that no detector there waits for it.
LeaseSource AgentsSource(std::map<std::string, std::shared_ptr<WatchedChannel>> controllers,
                         std::function<pb::Policy()> policy, AmendCatalog amend);

}  // namespace ripplemap::controller
