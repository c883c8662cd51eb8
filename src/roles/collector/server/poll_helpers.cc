#include "roles/collector/server/poll_helpers.h"

#include <absl/time/time.h>

#include <ctime>
#include <utility>

#include "plumbing/base/clock.h"

namespace ripplemap {
namespace {

constexpr int kThreads = 2;
constexpr double kBusyShare = 0.6;
constexpr Micros kShift = 500 * kMillisecond;

Micros ThreadCpu() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return absl::ToInt64Microseconds(absl::DurationFromTimespec(time));
}

}  // namespace

PollHelpers::PollHelpers() {
  for (int i = 0; i < kThreads; ++i) {
    threads_.emplace_back(kHour, [this](const std::stop_token&) {
      const Micros left = needed_until_ - SystemClock().Steady();
      void* tag = nullptr;
      bool ok = false;
      if (left > 0) queue_.AsyncNext(&tag, &ok, gpr_time_from_micros(left, GPR_TIMESPAN));
    });
  }
}

void PollHelpers::Tick(Micros now) {
  const Micros cpu = ThreadCpu();
  const auto worked = static_cast<double>(cpu - std::exchange(loop_cpu_, cpu));
  if (worked < kBusyShare * static_cast<double>(now - std::exchange(ticked_at_, now))) return;
  needed_until_ = now + kShift;
  for (Repeater& thread : threads_) thread.Wake();
}

}  // namespace ripplemap
