#include "roles/agent/kernel/cpu_vigil.h"

#include <bpf/libbpf.h>
#include <sched.h>

#include "plumbing/base/kernel_clocks.h"

namespace ripplemap {

CpuVigil::Spinner::Spinner(int cpu)
    : thread_([this, cpu] {
        cpu_set_t one;
        CPU_ZERO(&one);
        CPU_SET(cpu, &one);
        constexpr sched_param kNone{};
        if (sched_setscheduler(0, SCHED_IDLE, &kNone) != 0 || sched_setaffinity(0, sizeof one, &one) != 0)
          return;
        for (Micros until = 0; until != kEnd; until = until_) {
          if (MonotonicNow() >= until) until_.wait(until);
        }
      }) {}

void CpuVigil::Spinner::SpinUntil(Micros time) {
  until_ = std::max<Micros>(until_, time);
  until_.notify_one();
}

CpuVigil::CpuVigil(const Programs& programs) : notices_(nullptr, ring_buffer__free) {
  const auto wake = [](void* vigil, void* bytes, size_t /*size*/) {
    const auto& hold = *static_cast<const HoldNotice*>(bytes);
    const auto cpu = static_cast<int>(hold.cpu);
    static_cast<CpuVigil*>(vigil)->spinners_.try_emplace(cpu, cpu).first->second.SpinUntil(
        static_cast<Micros>(hold.overdue_us));
    return 0;
  };
  notices_.reset(ring_buffer__new(bpf_object__find_map_fd_by_name(programs.object(), "wake_notices"), wake,
                                  this, nullptr));
  if (!notices_) CheckSystem(-1, "mapping the BPF map `wake_notices`");
  thread_ = std::jthread([this](const std::stop_token& stop) {
    constexpr int kPollMs = 100;
    constexpr sched_param kPrompt = {.sched_priority = 50};
    sched_setscheduler(0, SCHED_FIFO, &kPrompt);
    while (!stop.stop_requested()) ring_buffer__poll(notices_.get(), kPollMs);
  });
}

}  // namespace ripplemap
