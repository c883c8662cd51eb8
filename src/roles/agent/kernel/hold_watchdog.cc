#include "roles/agent/kernel/hold_watchdog.h"

#include <bpf/libbpf.h>
#include <sched.h>

#include "plumbing/base/clock.h"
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
    constexpr int kPollMs = 100;
    constexpr sched_param kPrompt = {.sched_priority = 50};
    sched_setscheduler(0, SCHED_FIFO, &kPrompt);  // without the right to, it may wait for a busy CPU
    while (!stop.stop_requested()) ring_buffer__poll(notices_.get(), kPollMs);
  });
}

void HoldWatchdog::Watch(const HoldNotice& hold) {
  if (sched_getcpu() == static_cast<int>(hold.cpu)) {
    cpu_set_t others = cpus_;
    CPU_CLR(hold.cpu, &others);
    sched_setaffinity(0, sizeof others, &others);  // fails if there is no other
  }
  const Micros wait = static_cast<Micros>(hold.overdue_us) - MonotonicNow();
  if (wait > 0) SleepFor(wait);
  programs_.EndOverdueHolds();
}

}  // namespace ripplemap
