// etcd may be emptied, founded anew or put back at any time, so nothing is built on its word alone.
#pragma once

#include <vector>

#include "roles/controller/archive/archive.h"
#include "roles/controller/archive/precedence.h"
#include "roles/controller/registry/registry.h"

namespace ripplemap::controller {

// Throws Unavailable unless the replicas bear out the snapshot: its term goes on, and its settings lack no
// change that one of them has. `standings` are from Archive::Consult, before the snapshot was read.
void RequireBacking(const Standings& standings, const Snapshot& snapshot);

std::vector<pb::PauseFlag> PausesIn(const Standings& standings, const pb::StoredSettings& in_force);
// The flags that a replica should hear of from the others' records.
PauseFlags PausesToSpread(const Records& records);

// Whether every replica has compared its settings with those in doubt, and has no pause left to add.
bool HaveAllBeenHeard(const Records& records);
// `snapshot` must have been read before those records. Does nothing if the settings have changed since.
void EndDoubt(const Snapshot& snapshot, Registry& registry);

// What a leader does before it sends plans, once its lease in etcd is renewed. Throws Unavailable if its term
// must end. Returns false if it must send none for now, because a pause has yet to get into the settings.
// `pauses` are those that the collectors have.
bool MayAct(uint64_t term, const Standings& standings, std::vector<pb::PauseFlag> pauses,
            const Snapshot& snapshot, Registry& registry);

}  // namespace ripplemap::controller
