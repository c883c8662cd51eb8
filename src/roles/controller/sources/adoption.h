// What the versioned catalog must have of the sources' hosts and workloads.
#pragma once

#include <map>
#include <set>
#include <string>

#include "engine/catalog/lease_book.h"

namespace ripplemap::controller {

pb::Catalog::Service LeasedEntry(const std::string& name, const std::string& source);

// The entries to add, replace or retire, by name. A workload needs only an ID, so a rollout needs nothing.
// Only the sources in `vouching` have anything retired.
pb::Catalog EntriesToAdopt(const LeaseBook& book, const std::set<std::string>& vouching, Micros now);

// Leaves alone the names and the addresses that the operator's file has. A new workload takes the place of
// one that was retired before `forgotten`, unless a limit rests on that one's instances.
void AdoptEntries(const pb::Catalog& entries, pb::Catalog& catalog, Micros forgotten = 0);

// That time, for a leader whose term began at `began`, by the time of day, and has lasted `steady`. It has
// seen such a workload's edges and calls expire, whatever steps the time of day has made.
Micros ForgottenBefore(Micros began, Micros steady, Micros now);

}  // namespace ripplemap::controller
