// The programs' state.
#pragma once

#include <linux/bpf.h>
// clang-format off: libbpf's headers need the kernel's types first.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>
// clang-format on

#include "roles/agent/kernel/bpf/shared.h"

// Fixed before loading.
const volatile uint32_t line_ifindex;
const volatile uint32_t record_flows;
const volatile uint64_t coin_key[2];
const volatile uint64_t span_us;
const volatile uint64_t reply_grace_us;  // how long after its span's end a connection may get a trial

struct Control control;
struct Counters counters;
uint64_t coins_drawn;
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

struct LineState {
  struct LineLanes lanes;
  struct bpf_spin_lock lock;  // guards the injector, and every instance
};

// These three pass from one agent to the next.
DEFINE_MAP(line_state, BPF_MAP_TYPE_ARRAY, 0, 1, uint32_t, struct LineState);
DEFINE_HASH(budgets, kMaxPorts, uint32_t, struct Instance);
DEFINE_MAP(requests, BPF_MAP_TYPE_LRU_HASH, 0, kMaxPendingRequests, struct Tuple, struct Request);

DEFINE_HASH(start_rules, kMaxPorts, uint32_t, struct TrialRule);
DEFINE_HASH(reply_rules, kMaxReplyRules, struct ReplyRuleKey, struct TrialRule);
DEFINE_HASH(local_addresses, kMaxLocalAddresses, struct WireAddress, bool);
DEFINE_HASH(bare_interfaces, kMaxInterfaces, uint32_t, bool);  // those without an Ethernet header
// When a reply that opened so last turned out to be long.
DEFINE_MAP(long_openings, BPF_MAP_TYPE_LRU_HASH, 0, kMaxLongOpenings, struct OpeningKey, uint64_t);
// The span in which each flow was last reported.
DEFINE_MAP(udp_flows, BPF_MAP_TYPE_LRU_HASH, 0, kMaxUdpFlows, struct Tuple, uint64_t);

RIPPLE_INLINE struct LineState* GetLineState(void) {
  const uint32_t only = 0;
  return bpf_map_lookup_elem(&line_state, &only);
}

RIPPLE_INLINE struct BudgetTime TimeAt(uint64_t monotonic_ns) {
  const struct BudgetTime time = {monotonic_ns / 1000, monotonic_ns / 1000 + control.wall_offset_us};
  return time;
}
