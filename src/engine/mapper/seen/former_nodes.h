#pragma once

#include <map>
#include <span>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// Where the cluster's own nodes have listened, and until when. Calls stay listed for longer than the config
// has a node's address. No entry expires, since none covers a later call.
class FormerNodes {
 public:
  // Any other node has left by `now`.
  void Follow(std::span<const Destination> current, Micros now);
  // Whether calls that were last seen at that time went to a node which has left since.
  bool Explains(const Destination& socket, Micros last_seen) const;

  void Store(pb::MapperState& state) const;
  void Load(const pb::MapperState& state);

 private:
  std::map<Destination, Micros> until_;
};

}  // namespace ripplemap
