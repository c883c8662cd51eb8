#pragma once

#include "proto/map.pb.h"

namespace ripplemap {

inline bool IsOutsideClient(const pb::Unexplained& entry) {
  return !entry.client_address().empty() && !entry.to().empty();
}

// For a stored version, or a section of one. It gives each seen call its `doubt`, which 0.3.1 had
// only in `transport`. And it leaves one entry for each outside client of a service: those from before the
// service got its name or its port are in another section, and often in another shard. It writes to no
// entry that it has seen before.
void TidyEntries(pb::Map& map);

}  // namespace ripplemap
