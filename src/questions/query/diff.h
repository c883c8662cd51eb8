#pragma once

#include "questions/query/unknowns.h"

namespace ripplemap::query {

// What changes from `before` to `after`, which may be the older of the two. Lists at most `limit` changes,
// and only those of the sort `only`, if that is given. The counts are of all.
pb::Diff FindDiff(const Graph& before, const Graph& after, size_t limit = kNoLimit,
                  const std::string& only = "");

}  // namespace ripplemap::query
