// The programs' state.
#pragma once

#include <linux/bpf.h>
// clang-format off: libbpf's headers need the kernel's types first.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>
// clang-format on

#include "roles/agent/kernel/bpf/shared.h"

// Fixed before loading.
const volatile uint32_t lane_ifindexes[kLaneCount + 1];
const volatile uint32_t record_messages;
const volatile uint32_t record_owners;
const volatile uint32_t event_rings;  // a power of two
const volatile uint32_t ring_slots;
const volatile uint32_t flow_pieces;  // a power of two
const volatile uint64_t coin_key[2];
const volatile uint64_t flow_seed;
const volatile uint64_t own_network;  // the cookie of the agent's network namespace
const volatile uint64_t span_us;
const volatile uint64_t kernel_tick_us;

struct Control control;
struct Counters counters __attribute__((aligned(64)));
struct RingCursors ring_cursors[kMaxEventRings];
struct LaneRoute probe_route;

#define DEFINE_MAP(name, kind, flags, entries, Key, Value) \
  struct {                                                 \
    __uint(type, kind);                                    \
    __uint(map_flags, flags);                              \
    __uint(max_entries, entries);                          \
    __type(key, Key);                                      \
    __type(value, Value);                                  \
  } name SEC(".maps")
#define DEFINE_HASH(name, ...) DEFINE_MAP(name, BPF_MAP_TYPE_HASH, BPF_F_NO_PREALLOC, __VA_ARGS__)
// The process makes the pieces. Those of a hash may have any number of entries.
#define DEFINE_PIECES(name, kind, flags, entries, Key, Value) \
  struct {                                                    \
    __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);                 \
    __uint(max_entries, kMapPieces);                          \
    __type(key, uint32_t);                                    \
    __array(                                                  \
        values, struct {                                      \
          __uint(type, kind);                                 \
          __uint(map_flags, flags);                           \
          __uint(max_entries, entries);                       \
          __uint(key_size, sizeof(Key));                      \
          __uint(value_size, sizeof(Value));                  \
        });                                                   \
  } name SEC(".maps")

// On Linux 6.1, a map takes no key or value that is part of a function's argument, only a copy.
#define COPY(value) ((__typeof__(value)[]){value})

// These three pass from one agent to the next.
DEFINE_MAP(line_state, BPF_MAP_TYPE_ARRAY, 0, 1, uint32_t, struct LineState);
DEFINE_HASH(instances, kMaxInstances, uint32_t, struct Instance);
DEFINE_MAP(credits, BPF_MAP_TYPE_LRU_HASH, 0, kMaxCredits, struct CreditKey, struct Balance);

// The plan.
DEFINE_HASH(listeners, kMaxListeners, struct Listener, uint32_t);
DEFINE_HASH(rules, kMaxRules, struct RuleKey, struct TrialRule);
DEFINE_HASH(spared_clients, kMaxSparedClients, struct WireAddress, bool);
DEFINE_HASH(terms, kMaxInstances, uint32_t, struct Terms);
DEFINE_HASH(own_clients, kMaxOwnClients, struct CreditKey, bool);  // false for one that is only unsure

// A flow that is pushed out is found again, like one that is older than the agent.
DEFINE_PIECES(flows, BPF_MAP_TYPE_LRU_HASH, 0, 1, uint64_t, struct Flow);
DEFINE_HASH(local_addresses, kMaxLocalAddresses, struct WireAddress, bool);
// Those from which this host's containers have made calls.
DEFINE_MAP(container_clients, BPF_MAP_TYPE_LRU_HASH, 0, kMaxContainerClients, struct WireAddress, bool);
DEFINE_HASH(bare_interfaces, kMaxInterfaces, uint32_t, bool);  // those without an Ethernet header
// The instance for which a process last answered. With this bit, the same for the copies that it has forked.
static const uint32_t kForksOf = 1U << 31;
DEFINE_MAP(serving_processes, BPF_MAP_TYPE_LRU_HASH, 0, kMaxServingProcesses, uint32_t, uint32_t);
// When a reply that opened so last turned out to be long.
DEFINE_MAP(long_openings, BPF_MAP_TYPE_LRU_HASH, 0, kMaxLongOpenings, struct OpeningKey, uint64_t);

RIPPLE_INLINE struct LineState* GetLineState(void) {
  const uint32_t only = 0;
  return bpf_map_lookup_elem(&line_state, &only);
}

RIPPLE_INLINE void* PieceWithFlow(uint64_t key) {
  const uint32_t piece = PieceOfFlow(key, flow_pieces);
  return bpf_map_lookup_elem(&flows, &piece);
}

RIPPLE_INLINE struct Flow* FlowAt(uint64_t key) {
  void* piece = PieceWithFlow(key);
  return piece ? bpf_map_lookup_elem(piece, &key) : 0;
}

RIPPLE_INLINE void DeleteFlow(uint64_t key) {
  void* piece = PieceWithFlow(key);
  if (piece) bpf_map_delete_elem(piece, &key);
}
