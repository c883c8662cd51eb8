// A host may make no holds for reasons that no map has, such as late timers. The map then blames the nearest
// thing that it knows of, or promises progress. The cluster's status has the true obstacle, and this puts it
// in the place of those.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string>

#include "proto/answers.pb.h"
#include "questions/query/graph.h"

namespace ripplemap::query {

// The graph that its methods take must be the current one.
class HoldStops {
 public:
  // It knows of none.
  HoldStops() = default;
  explicit HoldStops(const pb::ClusterStatus& status);

  // The true state of an open pair, if no host can hold the replies of some call on its path.
  std::optional<pb::PairState> Block(const Graph& graph, const pb::PairState& mapped) const;
  void Explain(const Graph& graph, pb::Why& why) const;
  // Gives the true reason for each service that is untested only for want of holds.
  void Explain(const Graph& graph, google::protobuf::RepeatedPtrField<pb::Untested>& untested) const;
  // Whether either end of the traffic is a service whose hosts make none.
  bool Concerns(const Graph& graph, const Channel& channel) const;

 private:
  // Empty unless all of these hosts that have agents make none.
  std::string WhyNone(const Graph& graph, std::span<const HostId> hosts) const;

  absl::flat_hash_map<std::string, std::string> reasons_;  // by host
};

}  // namespace ripplemap::query
