#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "engine/health/call_timer.h"
#include "engine/recording/thinner.h"
#include "formats/records/batch.h"

namespace ripplemap {

// Does to a span's records what an agent's plan asks: times the busy services' calls from all their messages,
// and leaves in the records only those that tests need. Not thread-safe.
class Shipper {
 public:
  // Gives a part of Batch::notes that fits in a batch. It may take some tenths of a second, on any thread.
  // Each span's must have ended before the next one's begins.
  using Timing = std::function<std::string()>;
  using Timers = std::map<std::pair<ServiceId, std::vector<ServiceId>>, CallTimer>;  // by callee and callers

  void SetPlan(const pb::HostPlan& plan) { thinner_.SetPlan(plan); }
  const Thinner& thinner() const { return thinner_; }

  // Thins the `channels`, which number the `owners`. `watched` is as for Thinner::Cut(). A span whose `seal`
  // is lossy may lack any reply, so to the timers it is a gap.
  Timing Ship(SpanId span, const Seal& seal, Sensor sensor, std::span<const OwnerRecord> owners,
              std::vector<ChannelRecord>& channels, Offset watched = kWholeSpan, EndedPorts ended = {});

 private:
  Thinner thinner_;
  std::shared_ptr<Timers> timers_ = std::make_shared<Timers>();
};

}  // namespace ripplemap
