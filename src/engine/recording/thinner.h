#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <set>
#include <span>
#include <vector>

#include "engine/recording/route_names.h"
#include "proto/plan.pb.h"

namespace ripplemap {

// About how many requests of a resting channel are shipped in a span. Trials that other hosts relay are
// followed through those.
inline constexpr uint32_t kSampleLimit = 300;
// One span in so many is shipped as if nothing rested, for tests that have yet to learn what to ask for.
inline constexpr SpanId kSpansForEachLesson = 16;

// The agent's side of a Recording: decides how much of each span's messages to ship. Routes with one wide key
// are thinned together. Not thread-safe.
class Thinner {
 public:
  void SetPlan(const pb::HostPlan& plan);
  const std::shared_ptr<const RouteNames>& names() const { return names_; }

  // The latest end that Cut() can give a route, if its wide key had that many requests in the span before.
  Offset NeededUntil(const KeyedRoute& route, uint64_t earlier_requests) const;

  // Gives each route's Channel::recorded_until. Call it for every span, in order. `watched` is how much of
  // the span the routes cover. One that they don't cover is never tested, so it is thinned by its own counts.
  std::vector<Offset> Cut(SpanId span, std::span<const KeyedRoute> routes, Offset watched = kWholeSpan);

 private:
  absl::flat_hash_set<uint32_t> Resting(SpanId span, std::span<const KeyedRoute> routes) const;

  uint32_t channel_limit_ = kChannelLimit;
  std::set<uint32_t> whole_ports_;
  std::shared_ptr<const RouteNames> names_ = std::make_shared<const RouteNames>();
  absl::flat_hash_map<uint32_t, uint64_t> earlier_requests_;
};

}  // namespace ripplemap
