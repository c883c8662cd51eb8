// A hold's timer runs on the CPU that made the hold. If that CPU is virtual and halts meanwhile, its
// hypervisor gives the real one away, and may be milliseconds late in taking it back. But KVM first polls,
// for 200 us by default. So a chain of timers wakes the CPU more often than that, until the hold is due.
//
// A CPU has one chain, however many holds it times, and no chain outlasts the longest hold. It needs no
// process.
#pragma once

#include "roles/agent/kernel/bpf/maps.h"

enum {
  kWakeStepUs = 100,
  kMaxWakeChains = 1024,  // further CPUs share them
};

struct WakeChain {
  struct bpf_timer timer;
  uint64_t until_us;
};
DEFINE_MAP(wake_chains, BPF_MAP_TYPE_ARRAY, 0, kMaxWakeChains, uint32_t, struct WakeChain);

// A timer that is started from its own callback stays on its CPU.
static int WakeAgain(void* map, const uint32_t* cpu, struct WakeChain* chain) {
  __sync_fetch_and_add(&counters.wake_ups, 1);
  if (bpf_ktime_get_ns() / 1000 + kWakeStepUs < chain->until_us)
    bpf_timer_start(&chain->timer, kWakeStepUs * 1000, 0);
  return 0;
}

// The kernel may move a new timer from an idle CPU to a busy one, but not one that is due at once.
__noinline int KeepAwake(uint64_t until_us) {
  struct WakeChain* chain =
      bpf_map_lookup_elem(&wake_chains, COPY(bpf_get_smp_processor_id() % kMaxWakeChains));
  if (!chain || until_us <= chain->until_us) return 0;
  chain->until_us = until_us;
  bpf_timer_init(&chain->timer, &wake_chains, kMonotonicClock);  // it does nothing after the first time
  bpf_timer_set_callback(&chain->timer, WakeAgain);
  bpf_timer_start(&chain->timer, 0, 0);
  return 0;
}
