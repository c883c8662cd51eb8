// A server sees only a client's address, and an exempt workload can call from an address that no plan lists
// yet. So an address that could be such a workload's is held only if the plan vouches for it, or if it was
// already calling before every exempt workload last told all of its addresses: it would then be listed.
//
// This host measures for how long it has known each client. As a rule, addresses are told within
// kNewClientUs. The plan names the time from which some have not been, and no client that appeared after that
// is held.
//
// It is assumed that an address does not pass to an exempt workload at once, and that a new one is private or
// lies in a network that the estate uses. Other addresses are outside users', and are held from the start.
#pragma once

#include "roles/agent/kernel/bpf/maps.h"
#include "roles/agent/kernel/bpf/visit.h"

enum {
  kNewClientUs = 20000000,  // a source that lags by 15 s stops all holds, and a host as silent is unheard
  // Kubernetes takes up to 55 s more to doubt a node, whose kubelet may give a pod a new address meanwhile.
  kUnnamedPodUs = kNewClientUs + 55000000,
  // After such a silence the address may be another pod's, as one can end and the next start in that time.
  kHandoverUs = 2000000,
  // Busy clients have such silences too, as they move among replicas. So where no exempt pod is expected,
  // only this one counts.
  kPodGoneUs = 30000000,
  kClientGoneUs = 600000000,  // the same for other clients, whose addresses seldom change hands
  kExemptCallerMemoryUs = 2000000000,
};

enum ClientKind {
  kVouchedClient,  // or an outside user
  kOwnNode,
  kPrivateClient,  // in a private network that the estate is not known to use
  kNeighbour,      // in a network that has hosts
  kPod,
  kNamedPod,  // the plan has a rule for the replies to it, so it was known and not exempt
};

struct Acquaintance {
  uint64_t since_us;
  uint64_t surely_since_us;  // with no silence of kHandoverUs
  uint64_t last_us;
};
DEFINE_MAP(acquaintances, BPF_MAP_TYPE_LRU_HASH, 0, kMaxCredits, struct WireAddress, struct Acquaintance);
// These four are as in HostPlan.
DEFINE_HASH(pod_networks, kMaxPodNetworks, struct WireAddress, bool);
DEFINE_HASH(host_networks, kMaxPodNetworks, struct WireAddress, bool);
DEFINE_HASH(told_pods, kMaxPodNetworks, struct WireAddress, bool);
DEFINE_HASH(vouched_clients, kMaxSparedClients, struct WireAddress, bool);
// When an exempt pod last called each instance.
DEFINE_MAP(exempt_calls, BPF_MAP_TYPE_LRU_HASH, 0, kMaxInstances, uint32_t, uint64_t);

// It changes about twice a second, and is never 0 or kOldGreeting.
RIPPLE_INLINE uint8_t GreetingOf(const struct Visit* visit) { return (visit->now_us >> 19) | 0x80; }
enum { kOldGreeting = 1 };

// The first address of its IPv4 /16 or IPv6 /48.
RIPPLE_INLINE struct WireAddress PrefixOf(struct WireAddress address) {
  const bool v4 = address.words[0] == 0;
  address.words[1] &= bpf_htonl(0xffff0000);
  address.words[2] &= v4 ? UINT32_MAX : 0;
  address.words[3] &= v4 ? bpf_htonl(0xffff0000) : 0;
  return address;
}

RIPPLE_INLINE bool IsInPodNetwork(struct WireAddress address) {
  return bpf_map_lookup_elem(&pod_networks, COPY(PrefixOf(address)));
}

// RFC 1918, 6598 and 3927 for IPv4, and RFC 4193 and link-local addresses for IPv6.
RIPPLE_INLINE bool IsPrivate(struct WireAddress address) {
  const uint32_t v6 = bpf_ntohl(address.words[0]);
  const uint32_t v4 = bpf_ntohl(address.words[3]);
  if (v6 != 0) return v6 >> 25 == 0xfc >> 1 || v6 >> 22 == 0xfe80 >> 6;
  return v4 >> 24 == 10 || v4 >> 20 == 0xac1 || v4 >> 16 == 0xc0a8 || v4 >> 22 == 0x6440 >> 6 ||
         v4 >> 16 == 0xa9fe;
}

// For a client that is no pod, while some host is exempt. The catalog may lack the server's own network.
__noinline int JudgePlainClient(const struct Visit* visit) {
  if (!visit || bpf_map_lookup_elem(&vouched_clients, COPY(ClientAddress(visit)))) return kVouchedClient;
  const struct WireAddress network = PrefixOf(ClientAddress(visit));
  const struct WireAddress own = PrefixOf(ServerSocket(visit).address);
  const uint32_t difference = (network.words[0] ^ own.words[0]) | (network.words[1] ^ own.words[1]) |
                              (network.words[3] ^ own.words[3]);
  if (difference == 0 || bpf_map_lookup_elem(&host_networks, &network)) return kNeighbour;
  return IsPrivate(network) ? kPrivateClient : kVouchedClient;
}

// A new node's range may be in no plan yet, but as a rule it lies in the other pods' IPv4 /8 or IPv6 /32.
RIPPLE_INLINE bool AreOfOneNetwork(struct WireAddress a, struct WireAddress b) {
  return a.words[0] == b.words[0] && (a.words[0] != 0 || bpf_ntohl(a.words[3] ^ b.words[3]) >> 24 == 0);
}

// For a flow whose client the plan spares. If that ever ends, the address is a stranger's again.
__noinline int NoteExemptCaller(const struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow) return 0;
  if (bpf_map_lookup_elem(&acquaintances, COPY(ClientAddress(visit))))
    bpf_map_delete_elem(&acquaintances, COPY(ClientAddress(visit)));
  if (!IsInPodNetwork(ClientAddress(visit))) return 0;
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

// Moves the start of an acquaintance back to that of a connection, since none outlasts its pod.
RIPPLE_INLINE uint64_t KnownSince(const struct Visit* visit, const struct Flow* flow, uint64_t since_us) {
  return flow->client_kind >= kPod && !visit->udp && flow->since_us != 0 && flow->since_us < since_us
             ? flow->since_us
             : since_us;
}

// For a flow whose client must be known for a while. It must be asked again whenever the flow's greeting is
// out of date.
__noinline int IsFromNewClient(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return true;
  const struct WireAddress client = ClientAddress(visit);
  volatile struct Acquaintance* known = bpf_map_lookup_elem(&acquaintances, &client);
  struct Acquaintance met = {visit->now_us, visit->now_us, visit->now_us};
  if (known && Since(visit, known->last_us) < (flow->client_kind >= kPod ? kPodGoneUs : kClientGoneUs))
    met.since_us = known->since_us;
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
  if (flow->client_kind < kPod) {
    return Since(visit, met.since_us) < kNewClientUs ||
           (flow->client_kind == kNeighbour && met.since_us >= control.unheard_since_us);
  }
  if (flow->from_old_pod) return false;
  // A kubelet tells a pod's address only once it has started it, which a hook can put off for any time.
  if (!bpf_map_lookup_elem(&told_pods, &client) &&
      (met.surely_since_us >= control.untold_since_us ||
       (flow->client_kind != kNamedPod && Since(visit, met.since_us) < kUnnamedPodUs))) {
    return true;
  }
  if (Since(visit, met.surely_since_us) < kNewClientUs)
    return Since(visit, met.since_us) < kNewClientUs || ExpectsExemptPod(visit, flow);
  flow->from_old_pod = !visit->udp;
  return false;
}
