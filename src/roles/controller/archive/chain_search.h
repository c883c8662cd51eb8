#pragma once

#include <string>

#include "proto/archive.pb.h"
#include "roles/controller/archive/disk.h"

namespace ripplemap::controller {

// Where a chain goes on beyond a lost release that no link leads past, as with those of 0.4.0. `later` is the
// first version after the loss. It reads all the releases on the disk, and gives the last earlier one that is
// sure to have been in force, or "" if they don't tell. Throws Unreadable.
std::string SearchBefore(const pb::VersionSummary& later, const pb::Horizon& horizon, Disk& disk);

}  // namespace ripplemap::controller
