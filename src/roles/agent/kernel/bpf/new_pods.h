// A plan lists an exempt pod's address only some seconds after its first call. So a pod's calls are held only
// once this host has known that very pod for longer than a plan can lag.
#pragma once

#include "roles/agent/kernel/bpf/maps.h"
#include "roles/agent/kernel/bpf/visit.h"

enum {
  kNewPodUs = 20000000,  // a source that lags by 15 s has all holds stopped
  // After such a silence the address may be another pod's, as one can end and the next start in that time.
  kHandoverUs = 2000000,
  // Busy clients have such silences too, as they move among replicas. So where no exempt pod is expected,
  // only this one counts.
  kPodGoneUs = 30000000,
  kExemptCallerMemoryUs = 2000000000,
};

struct Acquaintance {
  uint64_t since_us;
  uint64_t surely_since_us;  // with no silence of kHandoverUs
  uint64_t last_us;
};
DEFINE_MAP(acquaintances, BPF_MAP_TYPE_LRU_HASH, 0, kMaxCredits, struct WireAddress, struct Acquaintance);
DEFINE_HASH(pod_networks, kMaxPodNetworks, struct WireAddress, bool);
// As HostPlan.told_pods. The empty address has HostPlan.untold_since_us, by the monotonic clock.
DEFINE_HASH(told_pods, kMaxPodNetworks, struct WireAddress, uint64_t);
// When an exempt pod last called each instance.
DEFINE_MAP(exempt_calls, BPF_MAP_TYPE_LRU_HASH, 0, kMaxInstances, uint32_t, uint64_t);

// It changes about twice a second, and is never 0 or kOldGreeting.
RIPPLE_INLINE uint8_t GreetingOf(const struct Visit* visit) { return (visit->now_us >> 19) | 0x80; }
enum { kOldGreeting = 1 };

RIPPLE_INLINE bool IsInPodNetwork(struct WireAddress address) {
  const bool v4 = address.words[0] == 0;
  address.words[1] &= bpf_htonl(0xffff0000);
  address.words[2] &= v4 ? UINT32_MAX : 0;
  address.words[3] &= v4 ? bpf_htonl(0xffff0000) : 0;
  return bpf_map_lookup_elem(&pod_networks, &address);
}

// A new node's range may be in no plan yet, but as a rule it lies in the other pods' IPv4 /8 or IPv6 /32.
RIPPLE_INLINE bool AreOfOneNetwork(struct WireAddress a, struct WireAddress b) {
  return a.words[0] == b.words[0] && (a.words[0] != 0 || bpf_ntohl(a.words[3] ^ b.words[3]) >> 24 == 0);
}

// For a flow whose client the plan spares.
__noinline int NoteExemptCaller(const struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow || !IsInPodNetwork(ClientAddress(visit))) return 0;
  if (!bpf_map_lookup_elem(&local_addresses, COPY(ClientAddress(visit))))
    bpf_map_update_elem(&exempt_calls, COPY(flow->instance), COPY(visit->now_us), BPF_ANY);
  return 0;
}

// The plan spares the empty address while an exempt pod is on a node and has yet to tell its own.
RIPPLE_INLINE bool ExpectsExemptPod(const struct Visit* visit, const struct Flow* flow) {
  const uint64_t* called_us = bpf_map_lookup_elem(&exempt_calls, COPY(flow->instance));
  const struct WireAddress untold = {};
  return (called_us && Since(visit, *called_us) < kExemptCallerMemoryUs) ||
         bpf_map_lookup_elem(&spared_clients, &untold);
}

// A kubelet tells a pod's address only once it has started it, which a hook can put off for any time.
RIPPLE_INLINE bool MayBeUntoldPod(const struct WireAddress* client, uint64_t known_since_us) {
  const struct WireAddress untold = {};
  const uint64_t* untold_since_us = bpf_map_lookup_elem(&told_pods, &untold);
  return untold_since_us && known_since_us >= *untold_since_us && !bpf_map_lookup_elem(&told_pods, client);
}

// Moves the start of an acquaintance back to that of a connection, since none outlasts its pod.
RIPPLE_INLINE uint64_t KnownSince(const struct Visit* visit, const struct Flow* flow, uint64_t since_us) {
  return !visit->udp && flow->since_us != 0 && flow->since_us < since_us ? flow->since_us : since_us;
}

// For a flow whose client may be a pod. It must be asked again whenever the flow's greeting is out of date.
__noinline int IsFromNewPod(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return true;
  const struct WireAddress client = ClientAddress(visit);
  volatile struct Acquaintance* known = bpf_map_lookup_elem(&acquaintances, &client);
  struct Acquaintance met = {visit->now_us, visit->now_us, visit->now_us};
  if (known && Since(visit, known->last_us) < kPodGoneUs) met.since_us = known->since_us;
  if (known && Since(visit, known->last_us) < kHandoverUs) met.surely_since_us = known->surely_since_us;
  met.since_us = KnownSince(visit, flow, met.since_us);
  met.surely_since_us = KnownSince(visit, flow, met.surely_since_us);
  flow->greeting = visit->from_client ? GreetingOf(visit) : kOldGreeting;
  if (visit->from_client && known) {
    known->since_us = met.since_us;
    known->surely_since_us = met.surely_since_us;
    known->last_us = met.last_us;  // last, so that no other CPU pairs it with the start of an earlier pod
  } else if (visit->from_client) {
    bpf_map_update_elem(&acquaintances, &client, &met, BPF_ANY);
  }
  if (flow->from_old_pod) return false;
  if (MayBeUntoldPod(&client, met.surely_since_us)) return true;
  if (Since(visit, met.surely_since_us) < kNewPodUs)
    return Since(visit, met.since_us) < kNewPodUs || ExpectsExemptPod(visit, flow);
  flow->from_old_pod = !visit->udp;
  return false;
}
