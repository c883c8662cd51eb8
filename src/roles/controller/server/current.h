#pragma once

#include "roles/controller/archive/archive.h"
#include "roles/controller/registry/registry.h"
#include "roles/controller/server/settings_editor.h"

namespace ripplemap::controller {

// etcd has no head.
class NotFounded : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

// Throws Unavailable if `known`, which must have been read first, shows that etcd has lost something.
void CheckNotGoneBack(const Snapshot& snapshot, const pb::ReplicaRecord& known);

// What is in force now. Throws Unavailable if etcd can't say, if no leader has founded the cluster yet, or if
// etcd holds less than `replica` knows to have been in force, as it does between a restore and a takeover.
Snapshot ReadCurrent(Registry& registry, ReplicaLink& replica,
                     Snapshot (Registry::*read)() = &Registry::Read);

// The same, and also throws Unavailable unless enough replicas confirm that no later version can have been in
// force. `replica` alone may never have heard of the versions that a restore of etcd has lost.
Snapshot ReadConfirmed(Registry& registry, ReplicaLink& replica, Archive& archive);
// One attempt at that. Nothing if too few confirm it, as while a version is on its way to etcd.
std::optional<Snapshot> TryReadConfirmed(Registry& registry, ReplicaLink& replica, Archive& archive);

// A command changes etcd first, and a change that is not confirmed can vanish and leave its revision to
// another. So a reader finishes the command's work before it shows the snapshot's settings. If they can't get
// all their copies, this puts the head's settings in their place, paused if either is, and returns false. It
// throws Unavailable if a new term has begun, since that soon settles which count.
bool SecureSettings(Snapshot& snapshot, Archive& archive, SettingsEditor& editor);
// Only the replacing.
void FallBackOnHead(Snapshot& snapshot);

}  // namespace ripplemap::controller
