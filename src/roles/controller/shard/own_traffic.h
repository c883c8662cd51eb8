#pragma once

#include <set>
#include <string>
#include <utility>
#include <vector>

#include "engine/catalog/catalog.h"
#include "proto/config.pb.h"
#include "proto/map.pb.h"

namespace ripplemap::controller {

// Knows connections to Ripplemap's own nodes, and from their gates to etcd, which no operator needs to
// explain.
class OwnTraffic {
 public:
  OwnTraffic() = default;
  // A node that the config gives by name is known by its port alone.
  explicit OwnTraffic(const pb::Config& config);

  // Takes them off the map's unexplained list. Traffic to a catalogued service always stays.
  void RemoveFrom(pb::Map& map) const;
  // Those of the nodes that the config gives by address.
  std::vector<Destination> Sockets() const;

 private:
  std::set<std::pair<std::string, uint32_t>> servers_;  // address, or "" for any, and port
};

}  // namespace ripplemap::controller
