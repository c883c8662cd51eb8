#include "plumbing/base/clock.h"

#include <absl/time/time.h>

#include <condition_variable>
#include <ctime>
#include <mutex>

namespace ripplemap {
namespace {

class KernelClock final : public Clock {
 public:
  Micros Now() const override { return Read(CLOCK_REALTIME); }
  Micros Steady() const override { return Read(CLOCK_BOOTTIME); }

 private:
  static Micros Read(clockid_t id) {
    timespec now{};
    clock_gettime(id, &now);
    return absl::ToUnixMicros(absl::TimeFromTimespec(now));
  }
};

}  // namespace

const Clock& SystemClock() {
  static const KernelClock kClock;
  return kClock;
}

bool SleepFor(Micros duration, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, std::chrono::microseconds(duration),
                                         [] { return false; });
  return !stop.stop_requested();
}

}  // namespace ripplemap
