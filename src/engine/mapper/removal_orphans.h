// The `reaches` and `precedes` edges that go with a removed call.
#pragma once

#include <vector>

#include "engine/mapper/claims.h"
#include "engine/mapper/survey.h"

namespace ripplemap {

struct Orphan {
  Kind kind = Kind::kReaches;
  PairKey pair = 0;
  const Claim* call = nullptr;  // the removed one
};

// Either kind is true if any path at all makes it so, however rare, and the map need not know that path. So
// an edge is an orphan only if complete records leave no room for one:
//   reaches: no chain of connections leads from the first service to the second, but through removed calls;
//   precedes: one of the two services has lost a caller, and has had no connection since.
std::vector<Orphan> FindOrphans(const Claims& claims, const Survey& survey, const Catalog& catalog,
                                Micros now);

}  // namespace ripplemap
