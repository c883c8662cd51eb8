#include "roles/agent/kernel/hold_watchdog.h"

#include <absl/time/time.h>
#include <bpf/libbpf.h>
#include <poll.h>
#include <sched.h>

#include "plumbing/base/kernel_clocks.h"

namespace ripplemap {

HoldWatchdog::HoldWatchdog(Programs& programs) : programs_(programs), notices_(nullptr, ring_buffer__free) {
  sched_getaffinity(0, sizeof cpus_, &cpus_);  // if it fails, the thread stays wherever it is put
  const auto watch = [](void* watchdog, void* hold, size_t /*bytes*/) {
    static_cast<HoldWatchdog*>(watchdog)->Watch(*static_cast<const HoldNotice*>(hold));
    return 0;
  };
  notices_.reset(ring_buffer__new(bpf_object__find_map_fd_by_name(programs.object(), "hold_notices"), watch,
                                  this, nullptr));
  if (!notices_) CheckSystem(-1, "mapping the BPF map `hold_notices`");
  thread_ = std::jthread([this](const std::stop_token& stop) {
    constexpr sched_param kPrompt = {.sched_priority = 50};
    sched_setscheduler(0, SCHED_FIFO, &kPrompt);  // without the right to, it may wait for a busy CPU
    while (!stop.stop_requested()) Step();
  });
}

void HoldWatchdog::Step() {
  constexpr Micros kLongestWait = 100 * kMillisecond;
  const Micros wait =
      overdue_.empty() ? kLongestWait : std::max<Micros>(*overdue_.begin() - MonotonicNow(), 0);
  const timespec timeout = absl::ToTimespec(absl::Microseconds(wait));
  pollfd ring{.fd = ring_buffer__epoll_fd(notices_.get()), .events = POLLIN};
  ppoll(&ring, 1, &timeout, nullptr);
  if (const Micros now = MonotonicNow(); !overdue_.empty() && *overdue_.begin() <= now) {
    overdue_.erase(overdue_.begin(), overdue_.upper_bound(now));
    programs_.EndOverdueHolds();
  }
  ring_buffer__consume(notices_.get());
}

void HoldWatchdog::Watch(const HoldNotice& hold) {
  const auto due = static_cast<Micros>(hold.due_us);
  overdue_.insert(due + 1 + kOverdueUs);
  if (keep_awake_) vigil_.KeepAwake(static_cast<int>(hold.cpu), due);
  if (sched_getcpu() == static_cast<int>(hold.cpu)) {
    cpu_set_t others = cpus_;
    CPU_CLR(hold.cpu, &others);
    sched_setaffinity(0, sizeof others, &others);  // fails if there is no other
  }
}

}  // namespace ripplemap
