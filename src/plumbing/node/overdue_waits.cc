#include "plumbing/node/overdue_waits.h"

#include <absl/synchronization/mutex.h>
#include <absl/time/clock.h>
#include <dlfcn.h>
#include <grpc/support/sync.h>
#include <grpc/support/time.h>

#include <chrono>
#include <functional>
#include <list>
#include <mutex>

namespace ripplemap {
namespace {
using Steady = std::chrono::steady_clock;

// Listed for as long as it lives.
class TimedWait {
 public:
  TimedWait(absl::Duration timeout, std::function<void()> wake)
      : due_(Steady::now() +
             absl::ToChronoMicroseconds(std::clamp(timeout, absl::ZeroDuration(), absl::Hours(1)))),
        wake_(std::move(wake)) {
    const std::scoped_lock lock(All().mutex);
    place_ = All().waits.insert(All().waits.end(), this);
  }

  ~TimedWait() {
    const std::scoped_lock lock(All().mutex);
    All().waits.erase(place_);
  }

  static void WakeOverdue() {
    const std::scoped_lock lock(All().mutex);
    for (const TimedWait* wait : All().waits) {
      if (wait->due_ < Steady::now()) wait->wake_();
    }
  }

 private:
  struct List {
    std::mutex mutex;
    std::list<const TimedWait*> waits;
  };

  // Never destroyed, since gRPC's threads outlive main.
  static List& All() {
    static List& list = *new List;
    return list;
  }

  const Steady::time_point due_;
  const std::function<void()> wake_;
  std::list<const TimedWait*>::iterator place_;
};

}  // namespace

void WakeOverdueWaits() { TimedWait::WakeOverdue(); }

}  // namespace ripplemap

// gRPC's timed waits go through these two public functions. The dynamic linker prefers the program's own,
// which list the wait and pass it on.

extern "C" int gpr_cv_wait(gpr_cv* cv, gpr_mu* mu, gpr_timespec abs_deadline) {
  static const auto kOriginal = reinterpret_cast<decltype(&gpr_cv_wait)>(dlsym(RTLD_NEXT, "gpr_cv_wait"));
  if (gpr_time_cmp(abs_deadline, gpr_inf_future(abs_deadline.clock_type)) == 0)
    return kOriginal(cv, mu, abs_deadline);
  const int32_t left_ms = gpr_time_to_millis(gpr_convert_clock_type(abs_deadline, GPR_TIMESPAN));
  const ripplemap::TimedWait wait(absl::Milliseconds(left_ms), [cv] { gpr_cv_broadcast(cv); });
  return kOriginal(cv, mu, abs_deadline);
}

bool absl::CondVar::WaitWithTimeout(absl::Mutex* mu, absl::Duration timeout) {
  const ripplemap::TimedWait wait(timeout, [this] { SignalAll(); });
  return WaitWithDeadline(mu, absl::Now() + timeout);
}
