#include "mesh/bench/live_feed.h"

#include <future>

#include "formats/records/seal_time.h"
#include "plumbing/base/clock.h"

namespace ripplemesh::bench {

using namespace ripplemap;

SpanFeed LiveFeed::Next() {
  if (!simulated_) simulated_.emplace(traffic_.NextSpan());
  std::future<SpanFeed> feed =
      std::async(std::launch::async, [this, span = *std::move(simulated_)]() mutable {
        return EncodeFeed(traffic_.RecordsOf(std::move(span)));
      });
  for (const pb::HostPlan& plan : agents_.TakeNewPlans()) traffic_.Apply(plan);
  simulated_.emplace(traffic_.NextSpan());
  return feed.get();
}

Micros Overdue(Micros span_start) { return SystemClock().Steady() - span_start - kSealGrace - kSealSpread; }

}  // namespace ripplemesh::bench
