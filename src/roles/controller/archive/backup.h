// A backup is a folder laid out like a controller's own replica.
#pragma once

#include <cstddef>
#include <vector>

#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

// Copies to `backup` all that `head` leads to and that it lacks, and only then makes that its head, so an
// interrupted run leaves the earlier backup usable. Returns how many blobs it copied. Throws Error if the
// disk holds a backup that `head` does not descend from. It deletes no file but its own. The caller keeps
// others from using the disk, from before it reads `head`.
size_t WriteBackup(const pb::Head& head, std::vector<ArchiveMember> controllers, Disk& backup);

// Checks every blob of the backup, and stores it safely with the controllers. Returns the backup's head,
// which gives up the damaged blobs. Throws Error if the newest map, its state or the catalog needs one of
// those.
pb::Head UploadBackup(Disk& backup, std::vector<ArchiveMember> controllers);

}  // namespace ripplemap::controller
