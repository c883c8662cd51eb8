#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "engine/chains/timer_watch.h"
#include "engine/core/stream.h"

namespace ripplemap {

struct Period {
  Offset start = 0;
  Offset end = 0;
};

// The one of the sorted, separate `periods` that began before `at` and ends after it, or null.
template <typename Timed>
const Timed* PeriodAt(const std::vector<Timed>& periods, Offset at) {
  const auto period = std::ranges::upper_bound(periods, at, {}, &Period::end);
  return period != periods.end() && period->start < at ? &*period : nullptr;
}

// A request that came after a pause, until it is answered or another comes. It came neither on a timer nor
// while a background call was unanswered, since other work may be in step with those.
struct LoneRequest : Period {
  ServiceId service = kNoService;
  HostId client = kNoHost;
  uint32_t name = 0;
};

// What one owner was doing in one span. All lists are in rising order of time.
struct Timeline {
  Offset until = kWholeSpan;  // it is known up to here
  std::vector<Period> idle;   // with no request in flight, not even one that waits for a worker
  std::vector<LoneRequest> lone;
};

// Draws one owner's timelines, span after span.
class TimelineMaker {
 public:
  // `served` has the streams of the inbound ones among `channels`.
  Timeline Make(SpanId span, std::span<const Channel* const> channels, std::span<const Stream> served);

 private:
  TimerWatch timers_;
  double idle_time_ = 0;  // of the last minute or so, like the next
  double pauses_ = 1;
};

}  // namespace ripplemap
