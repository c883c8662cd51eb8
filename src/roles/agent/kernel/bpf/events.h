// Sends events to the process, through rings that take no lock. The process polls them, so that a packet
// never pays for a wake-up.
#pragma once

#include "roles/agent/kernel/bpf/maps.h"

DEFINE_PIECES(events, BPF_MAP_TYPE_ARRAY, BPF_F_MMAPABLE, kEventsInPiece, uint32_t, struct Event);

// More than the CPUs that can find room at the same moment.
enum { kSpareSlots = 1024 };

RIPPLE_INLINE void Emit(struct Event* event) {
  const uint32_t ring = bpf_get_smp_processor_id() & (event_rings - 1) & (kMaxEventRings - 1);
  struct RingCursors* cursors = &ring_cursors[ring];
  if ((int64_t)(cursors->written - cursors->read) >= ring_slots - kSpareSlots) {
    __sync_fetch_and_add(&counters.dropped_events, 1);
    return;
  }
  const uint32_t position = __sync_fetch_and_add(&cursors->written, 1);
  const uint32_t index = ring * ring_slots + (position & (ring_slots - 1));
  uint32_t key = index / kEventsInPiece;
  void* piece = bpf_map_lookup_elem(&events, &key);
  key = index % kEventsInPiece;
  struct Event* slot = piece ? bpf_map_lookup_elem(piece, &key) : 0;
  if (!slot) return;
  event->turn = 0;
  *slot = *event;
  asm volatile("" ::: "memory");
#ifdef STORES_KEEP_ORDER
  slot->turn = position + 1;
#else
  __sync_lock_test_and_set(&slot->turn, position + 1);
#endif
}
