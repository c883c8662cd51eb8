#pragma once

#include <list>
#include <span>

#include "plumbing/tasks/repeater.h"
#include "roles/controller/sources/lease_desk.h"

namespace ripplemap::controller {

// The threads that run the sources for one term, and that put their new names in the catalog. All arguments
// must outlive them.
std::list<Repeater> RunSources(std::span<const LeaseSource> sources, LeaseDesk& desk,
                               const AmendCatalog& amend);

}  // namespace ripplemap::controller
