// Counts the holds that kept any packet for over 5 ms: the held one or a follower, whether or not it comes
// back. The count needs no event, which could be dropped, and no process.
#pragma once

#include "roles/agent/kernel/bpf/maps.h"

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
  const uint64_t now_us = bpf_ktime_get_ns() / 1000;
  const uint64_t oldest = waits->returns;
  const uint64_t entered_us = oldest < waits->entries ? *EntryTime(waits, oldest) : 0;
  if (entered_us != 0 && IsOverrun(now_us - entered_us) && !__sync_lock_test_and_set(&waits->overran, 1))
    __sync_fetch_and_add(&line->overruns, 1);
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

RIPPLE_INLINE void NoteReturn(struct LineState* line, uint32_t lane) {
  struct LaneWaits* waits = &line->waits[lane];
  CountIfOverrun(lane);
  *EntryTime(waits, __sync_fetch_and_add(&waits->returns, 1)) = 0;
}
