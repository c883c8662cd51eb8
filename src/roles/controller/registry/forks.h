// Settings fork when they are changed on disks that have gone back in time, before anything has told of that.
#pragma once

#include "proto/archive.pb.h"
#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

pb::Ancestry AncestryOf(const pb::StoredSettings& stored);
// Whether `a` has every change that `b` has.
bool Includes(const pb::StoredSettings& a, const pb::StoredSettings& b);

pb::Ancestry::Author DrawAuthor(bool only_pauses = false);
// Notes that `author` has made the present revision of `stored` out of settings with the ancestry `before`.
void Sign(pb::Ancestry before, pb::Ancestry::Author author, pb::StoredSettings& stored);

// Whichever includes the other, or else settings that include both, under the higher of their revisions.
// These are paused if either is. If both have other changes too, the stricter limits hold.
pb::StoredSettings Join(const pb::StoredSettings& own, const pb::StoredSettings& other);
// A join needs this before it is put in force: a fork's budgets follow the catalogs that it had not seen.
// It pauses if one of those can't be read.
void CarryJoinedBudgets(Archive& archive, pb::StoredSettings& stored);
bool HaveForked(const pb::StoredSettings& a, const pb::StoredSettings& b);
// Raises the revision. A join needs that before it is put in force, as commands may be tied to either side's.
void Renumber(pb::StoredSettings& stored);
// Each has applied a catalog that the other lacks. Their IDs may then clash, and Join keeps `other`'s.
bool CatalogsHaveForked(const pb::StoredSettings& own, const pb::StoredSettings& other);

// Takes the pause and the lower budgets of `other`.
void TightenPolicy(const pb::Policy& other, pb::Policy& policy);

// Adds a pause that was made while there were no settings to build on.
void AddEarlyPause(pb::StoredSettings& stored);

}  // namespace ripplemap::controller
