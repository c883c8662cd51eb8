// A program such as docker-proxy passes calls on to a container from its host's own address, and nothing in
// them tells whose they were. So a host's calls to its containers are spared while an exempt client calls it.
#pragma once

#include "roles/agent/kernel/bpf/accounts.h"

// When one last did, to within a second; 0 if none has.
uint64_t exempt_client_heard_us;

// After CacheRules().
__noinline int FindRelay(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow || !flow->serves || visit->hook.loopback) return 0;
  if (visit->hook.container) {
    flow->may_be_relayed =
        flow->instance != 0 && bpf_map_lookup_elem(&local_addresses, COPY(ClientAddress(visit)));
  } else {
    flow->from_exempt = IsFromExemptClient(visit, flow);
  }
  return 0;
}

// For each payload.
RIPPLE_INLINE void FollowRelay(const struct Visit* visit, struct Flow* flow) {
  enum { kPrecisionUs = 1000000 };
  if (flow->from_exempt && Since(visit, exempt_client_heard_us) >= kPrecisionUs)
    exempt_client_heard_us = visit->now_us;
  if (flow->may_be_relayed && exempt_client_heard_us != 0 &&
      Since(visit, exempt_client_heard_us) < kExemptCallerMemoryUs) {
    flow->spared = true;
    flow->request_share = flow->reply_share = 0;
  }
}
