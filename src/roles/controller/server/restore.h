#pragma once

#include "plumbing/base/clock.h"
#include "roles/controller/archive/history.h"
#include "roles/controller/leader/founding.h"
#include "roles/controller/registry/registry.h"

namespace ripplemap::controller {

// Makes the cluster carry on from a backup whose blobs are all in the archive, unless the cluster is intact
// and already has all of it. The backup's newest map comes into force under a number above any that can have
// been used since. Throws Error if that would discard edges and the request doesn't allow it.
pb::RestoreReply RestoreBackup(const pb::RestoreRequest& request, Registry& registry, Archive& archive,
                               const Clock& clock);

// Puts an empty map in force, unless the cluster can still lead from one of its own: then it throws Error.
pb::RestoreReply StartAfresh(const pb::AfreshRequest& request, const Founding& founding, Registry& registry,
                             Archive& archive, const Clock& clock);

}  // namespace ripplemap::controller
