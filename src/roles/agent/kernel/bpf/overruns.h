// Counts the holds that kept any packet for over 5 ms: the held one or a follower, whether or not it comes
// back. A packet is kept until its CPU has finished passing it on. The count needs no event, which could be
// dropped, and no process.
#pragma once

#include "roles/agent/kernel/bpf/maps.h"

// A CPU may stall after the programs' last sight of a packet. So a timer, due at once, has one more look when
// that CPU has done the work in hand.
struct LastLook {
  struct bpf_timer timer;
  uint64_t entered_us;  // of the first packet to come back since the timer last ran
};
DEFINE_MAP(last_looks, BPF_MAP_TYPE_ARRAY, 0, kLaneCount, uint32_t, struct LastLook);

RIPPLE_INLINE void CountIfLate(struct LineState* line, uint32_t lane, uint64_t entered_us) {
  if (entered_us != 0 && IsOverrun(bpf_ktime_get_ns() / 1000 - entered_us) &&
      !__sync_lock_test_and_set(&line->waits[lane % kLaneCount].overran, 1)) {
    __sync_fetch_and_add(&line->overruns, 1);
  }
}

static int LookOnceMore(void* map, const uint32_t* lane, struct LastLook* look) {
  struct LineState* line = GetLineState();
  if (line) CountIfLate(line, *lane, __sync_lock_test_and_set(&look->entered_us, 0));
  return 0;
}

RIPPLE_INLINE uint64_t* EntryTime(struct LaneWaits* waits, uint64_t position) {
  return &waits->entered_us[position % (2 * kLanePackets)];
}

// For a packet that is about to go into the lane.
RIPPLE_INLINE void NoteEntry(struct LaneWaits* waits, uint64_t now_us) {
  *EntryTime(waits, __sync_fetch_and_add(&waits->entries, 1)) = now_us;
}

// Looks at the packet that has been in the lane for longest.
__noinline int CountIfOverrun(uint32_t lane) {
  struct LineState* line = GetLineState();
  if (!line || lane >= kLaneCount) return 0;
  struct LaneWaits* waits = &line->waits[lane];
  const uint64_t oldest = waits->returns;
  if (oldest < waits->entries) CountIfLate(line, lane, *EntryTime(waits, oldest));
  return 0;
}

// For the held packet. Whatever the last hold left unaccounted for has been lost.
RIPPLE_INLINE void NoteFirstEntry(struct LineState* line, uint32_t lane, uint64_t now_us) {
  struct LaneWaits* waits = &line->waits[lane];
  CountIfOverrun(lane);
  waits->returns = waits->entries;
  waits->overran = false;
  NoteEntry(waits, now_us);
}

__noinline int NoteReturn(uint32_t lane) {
  enum { kMonotonicClock = 1 };
  struct LineState* line = GetLineState();
  struct LastLook* look = bpf_map_lookup_elem(&last_looks, COPY(lane));
  if (!line || !look || lane >= kLaneCount) return 0;
  struct LaneWaits* waits = &line->waits[lane];
  CountIfOverrun(lane);
  uint64_t* entered_us = EntryTime(waits, __sync_fetch_and_add(&waits->returns, 1));
  __sync_val_compare_and_swap(&look->entered_us, 0, *entered_us);
  *entered_us = 0;
  bpf_timer_init(&look->timer, &last_looks, kMonotonicClock);  // it does nothing after the first time
  bpf_timer_set_callback(&look->timer, LookOnceMore);
  bpf_timer_start(&look->timer, 0, 0);
  return 0;
}
