// Sends events to the process.
#pragma once

#include "roles/agent/kernel/bpf/maps.h"

struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, kEventRingBytes);
} events SEC(".maps");

RIPPLE_INLINE bool IsV4(const struct WireAddress* address) {
  return (address->words[0] | address->words[1] | (address->words[2] ^ bpf_htonl(0xffff))) == 0;
}

RIPPLE_INLINE void Emit(const struct Event* event) {
  const struct Tuple* tuple = &event->tuple;
  struct RingEvent out;
  __builtin_memset(&out, 0, sizeof out);  // the verifier wants the padding set too
  out.time_ns = event->time_ns;
  out.client_suffix = tuple->client.words[3];
  out.server_suffix = tuple->server.words[3];
  out.client_port = tuple->client_port;
  out.server_port = tuple->server_port;
  out.kind = event->kind;
  out.side = event->side;
  out.marked = event->marked;
  out.detail = event->detail;
  out.odds = event->odds;
  out.hold_us = event->hold_us;
  uint64_t bytes = event->kind == kEventEnd ? __builtin_offsetof(struct RingEvent, detail)
                                            : __builtin_offsetof(struct RingEvent, client_prefix);
  if (!IsV4(&tuple->client) || !IsV4(&tuple->server)) {
    __builtin_memcpy(out.client_prefix, tuple->client.words, sizeof out.client_prefix);
    __builtin_memcpy(out.server_prefix, tuple->server.words, sizeof out.server_prefix);
    bytes = sizeof out;
  }
  // The process polls, so that a packet never pays for a wake-up.
  if (bpf_ringbuf_output(&events, &out, bytes, BPF_RB_NO_WAKEUP) != 0) {
    __sync_fetch_and_add(&counters.dropped_events, 1);
  }
}
