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

// Leaves alone the names and the addresses that the operator's file has.
void AdoptEntries(const pb::Catalog& entries, pb::Catalog& catalog);

}  // namespace ripplemap::controller
