// A backup is a folder laid out like a controller's own replica.
#pragma once

#include <cstddef>
#include <vector>

#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

struct BackupCounts {
  size_t copied = 0;
  size_t lost = 0;  // blobs that only the past needs, and that neither the backup nor any controller has
};

// Copies to `backup` all that `head` leads to and that it lacks, and only then makes that its head, so an
// interrupted run leaves the earlier backup usable. Throws Error if the result could not be restored, or if
// the disk holds a backup that `head` does not lead back to. It deletes no file but its own. The caller keeps
// others from using the disk, from before it reads `head`.
BackupCounts WriteBackup(const pb::Head& head, std::vector<ArchiveMember> controllers, Disk& backup);

// Checks every blob of the backup, and stores it safely with the controllers. Returns the backup's head,
// which gives up the damaged blobs. Throws Error if the newest map, its state or the catalog needs one of
// those.
pb::Head UploadBackup(Disk& backup, std::vector<ArchiveMember> controllers);

}  // namespace ripplemap::controller
