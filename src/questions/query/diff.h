#pragma once

#include "questions/query/unknowns.h"

namespace ripplemap::query {

// What changes from `before` to `after`, which may be the older of the two. Lists at most `limit` changes.
pb::Diff FindDiff(const Graph& before, const Graph& after, size_t limit = kNoLimit);

}  // namespace ripplemap::query
