#include "engine/analyzer/call_samples.h"

#include <algorithm>

#include "engine/pulse/wire.h"

namespace ripplemap {

void AddCallSamples(pb::HostPulses& pulses) {
  for (pb::HostPulses::Calls& calls : *pulses.mutable_calls()) {
    if (calls.callers_size() != 1) continue;
    const auto instance = std::ranges::find_if(pulses.instances(), [&](const pb::HostPulses::Instance& one) {
      return one.service() == calls.callers(0) && !one.sums().empty();
    });
    if (instance == pulses.instances().end()) continue;
    const std::optional<SlotSums> sums = UnpackSums(instance->sums());
    if (!sums || sums->streams.empty()) continue;
    calls.set_requests(static_cast<float>(sums->requests));
    const auto scale = static_cast<float>(sums->requests / std::max(sums->timed, 1.0));
    for (const ServiceId callee : calls.callees()) {
      const auto stream = std::ranges::find(sums->streams, callee, &CallStream::callee);
      const StreamTotals totals =
          callee != kNoService && stream != sums->streams.end() ? stream->totals : StreamTotals();
      calls.add_rows(scale * totals.weight);
      // A connection rests after a hold, so calls that follow each other on one count once.
      calls.add_calls_in_rows(scale * (totals.weight + totals.repeated));
    }
  }
}

}  // namespace ripplemap
