#pragma once

#include <absl/container/flat_hash_set.h>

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

// A row stays in the section of the name under which it was recorded, and is listed under today's. Its shard
// may never hear that the call goes on under that name. This tells whether an entry is of such a row.
bool IsStray(const pb::Unexplained& entry, const pb::Map& section);
// For a whole map, with its sections' strays. It drops those whose call an edge or another entry has too.
void DropRepeatedStrays(const absl::flat_hash_set<const pb::Unexplained*>& strays, pb::Map& map);

}  // namespace ripplemap
