#pragma once

#include <map>

#include "clients/collector/site_client.h"
#include "plumbing/rpc/watched_channel.h"
#include "proto/plan.pb.h"
#include "roles/controller/sources/source.h"

namespace ripplemap::controller {

// The source of joined hosts and adopted services. It fetches what agents have told each of the controllers,
// and what they have left with the collectors of `sites`, which must outlive it. It says nothing in a cluster
// that has neither, so that no detector there waits for it.
LeaseSource AgentsSource(std::map<std::string, std::shared_ptr<WatchedChannel>> controllers,
                         std::map<std::string, SiteClient>& sites, std::function<pb::Policy()> policy,
                         AmendCatalog amend);

}  // namespace ripplemap::controller
