#include "clients/collector/collector_clocks.h"

#include <utility>

namespace ripplemap {

bool CollectorClocks::Note(size_t collector, const pb::CollectorTime& time, Micros sent, Micros received) {
  const std::scoped_lock lock(mutex_);
  leads_[collector].Note(time.run(), {sent, time.steady_us(), time.steady_us(), received});
  return std::exchange(readings_[collector], {time.run(), time.steady_us() - received}).run != time.run();
}

std::vector<pb::CollectorTime> CollectorClocks::Translate(Micros deadline) const {
  const std::scoped_lock lock(mutex_);
  std::vector<pb::CollectorTime> times;
  for (const auto& [collector, reading] : readings_) {
    pb::CollectorTime& time = times.emplace_back();
    time.set_run(reading.run);
    time.set_steady_us(deadline + reading.ahead);
    if (const std::optional<Micros> lead = leads_.at(collector).lead()) time.set_leader_ahead_us(-*lead);
  }
  return times;
}

}  // namespace ripplemap
