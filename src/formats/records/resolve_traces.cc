#include "formats/records/resolve_traces.h"

#include <algorithm>
#include <tuple>

#include "engine/span/sort_by_key.h"

namespace ripplemap {

void AddTraces(const HostOwners& owners, std::span<const Batch> batches, HostSpan& span) {
  // Several of the agent's owners may be one here. Its rows are complete only as far as all of theirs are.
  for (size_t batch = 0; batch < batches.size(); ++batch) {
    for (const FollowedRecord& followed : batches[batch].followed) {
      const uint32_t place = owners.Find(batch, followed.owner);
      if (place == kUnknownOwner || followed.until <= 0) continue;
      Offset& until = span.owners[place].followed_until;
      until = std::min(followed.until, until == 0 ? kWholeSpan : until);
    }
  }
  // These bounds keep the differences of any two times within an Offset.
  const auto is_sane = [](Offset time) {
    return time == CallTrace::kNever || (-kMinute < time && time < kMinute);
  };
  for (size_t batch = 0; batch < batches.size(); ++batch) {
    span.traces.reserve(span.traces.size() + batches[batch].traces.size());
    for (CallTrace trace : batches[batch].traces) {
      trace.owner = owners.Find(batch, trace.owner);
      trace.unix_server = owners.Find(batch, trace.unix_server);
      const Offset until = span.owners[trace.owner].followed_until;
      if (until > 0 && trace.replied < until &&
          std::ranges::all_of(std::array{trace.called, trace.replied, trace.resumed, trace.answered},
                              is_sane))
        span.traces.push_back(trace);
    }
  }
  SortByKey(span.traces, &CallTrace::replied,
            [](const CallTrace& trace) { return std::tie(trace.replied, trace.reply); });
}

}  // namespace ripplemap
