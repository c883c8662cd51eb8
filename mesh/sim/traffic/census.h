#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <utility>
#include <vector>

#include "engine/span/host_span.h"
#include "mesh/model/mesh.h"
#include "mesh/sim/traffic/links.h"

namespace ripplemesh::sim {

// The connections that stay open, as each host reports them in every span.
class Census {
 public:
  using List = std::vector<ripplemap::OtherTraffic>;
  using Lists = std::vector<std::shared_ptr<const List>>;  // by host

  // Keeps both.
  Census(const Mesh& mesh, const Links& links);

  // Counts one more connection on the link.
  void Add(LinkId link);
  // Later additions leave it as it is, so other threads may read it.
  const Lists& Snapshot();

 private:
  void Count(const Link::End& end);

  const Mesh& mesh_;
  const Links& links_;
  std::vector<List> lists_;
  Lists snapshot_;                                                         // null where a list has changed
  absl::flat_hash_map<std::pair<ChannelId, uint16_t>, size_t> positions_;  // by channel and peer
};

}  // namespace ripplemesh::sim
