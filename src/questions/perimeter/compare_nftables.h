#pragma once

#include "questions/perimeter/changes.h"
#include "questions/perimeter/ruleset.h"

namespace ripplemap::perimeter {

// Lists who can reach a socket under one table but not under the other. It tries every socket that the
// catalog or either table has, and each host's unlisted addresses.
void CompareNftables(const Catalog& catalog, const Ruleset& before, const Ruleset& after, Changes& changes);

}  // namespace ripplemap::perimeter
