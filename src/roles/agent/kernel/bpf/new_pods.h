// A plan lists an exempt pod's address only some seconds after its first call. So a pod's requests are held
// only once its server has known it for longer than a plan can lag.
#pragma once

#include "roles/agent/kernel/bpf/maps.h"
#include "roles/agent/kernel/bpf/visit.h"

enum {
  kNewPodUs = 20000000,   // a source that lags by 15 s has all holds stopped
  kPodGoneUs = 30000000,  // after such a silence, the address may be another pod's
};

struct Acquaintance {
  uint64_t since_us;
  uint64_t last_us;
};
DEFINE_MAP(acquaintances, BPF_MAP_TYPE_LRU_HASH, 0, kMaxCredits, struct CreditKey, struct Acquaintance);

// It changes about every 4 s, and is never 0.
RIPPLE_INLINE uint8_t GreetingOf(const struct Visit* visit) { return (visit->now_us >> 22) | 0x80; }

// Not every cluster tells its pods' range, but that lies within an IPv4 /8 or an IPv6 /32.
RIPPLE_INLINE bool AreOfOneNetwork(struct WireAddress a, struct WireAddress b) {
  return a.words[0] == b.words[0] && (a.words[0] != 0 || bpf_ntohl(a.words[3] ^ b.words[3]) >> 24 == 0);
}

// For a flow to a pod. It must be asked again whenever the flow's greeting is out of date.
RIPPLE_INLINE bool IsFromNewPod(const struct Visit* visit, struct Flow* flow) {
  const struct CreditKey key = {ClientAddress(visit), flow->instance};
  if (!AreOfOneNetwork(key.client, ServerSocket(visit).address)) return false;
  flow->greeting = GreetingOf(visit);
  struct Acquaintance* known = bpf_map_lookup_elem(&acquaintances, &key);
  if (known && Since(visit, known->last_us) < kPodGoneUs) {
    known->last_us = visit->now_us;
    if (Since(visit, known->since_us) >= kNewPodUs) return false;
  } else {
    const struct Acquaintance met = {visit->now_us, visit->now_us};
    bpf_map_update_elem(&acquaintances, &key, &met, BPF_ANY);
  }
  // No connection outlasts its pod.
  return flow->since_us == 0 || Since(visit, flow->since_us) < kNewPodUs;
}
