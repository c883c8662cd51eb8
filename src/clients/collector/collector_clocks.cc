#include "clients/collector/collector_clocks.h"

#include <utility>

namespace ripplemap {

bool CollectorClocks::Note(size_t collector, const pb::CollectorTime& time, Micros received) {
  const std::scoped_lock lock(mutex_);
  return std::exchange(readings_[collector], {time.run(), time.steady_us() - received}).run != time.run();
}

std::vector<pb::CollectorTime> CollectorClocks::Translate(Micros deadline) const {
  const std::scoped_lock lock(mutex_);
  std::vector<pb::CollectorTime> times;
  for (const auto& [collector, reading] : readings_) {
    pb::CollectorTime& time = times.emplace_back();
    time.set_run(reading.run);
    time.set_steady_us(deadline + reading.ahead);
  }
  return times;
}

}  // namespace ripplemap
