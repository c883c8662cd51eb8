#pragma once

#include "plumbing/base/clock.h"
#include "roles/controller/archive/archive.h"
#include "roles/controller/archive/chain.h"
#include "roles/controller/leader/founding.h"
#include "roles/controller/leader/succession.h"

namespace ripplemap::controller {

struct RestoreParts {
  Registry& registry;
  Archive& archive;
  const Clock& clock;
  Precedent known;
  Reserve reserve = [](uint32_t) {};
  pb::Catalog founding;  // the one in the controller's config
  RecallBefore recall_before = [](const std::string&) { return std::string(); };
  Disk* disk = nullptr;  // the controller's own, which is searched where nothing is recalled
};

// Makes the cluster carry on from a backup whose blobs are all in the archive, or from its own map if that is
// later, under a number above any that can have been used. Changes nothing if the cluster has lost nothing
// and has all of the backup. Throws Error if it would discard calls, proved or seen, and the request doesn't
// allow that.
pb::RestoreReply RestoreBackup(const pb::RestoreRequest& request, const RestoreParts& parts);

// Puts an empty map in force, unless the cluster can still lead from one of its own: then it throws Error.
pb::RestoreReply StartAfresh(const pb::AfreshRequest& request, const Founding& founding,
                             const RestoreParts& parts);

}  // namespace ripplemap::controller
