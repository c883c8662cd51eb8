// When an instance's process begins to call a server, that server may pass the calls back to it. A plan says
// so only a span or two later. Until then the server's calls are in doubt: they neither earn nor are held.
#pragma once

#include "roles/agent/kernel/bpf/accounts.h"
#include "roles/agent/kernel/bpf/nested_holds.h"

enum {
  kMaxCallees = 16384,
  kCalleeDoubtUs = 20000000,
  kCalleeMemoryUs = 540000000,  // less than the analyzer's OwnCalls::kMemory
  kCalleeNoteUs = 10000000,     // how often one connection's calls are noted
};

struct CalleeKey {
  struct Listener server;
  uint32_t instance;
};

// When it was last called.
DEFINE_MAP(callees, BPF_MAP_TYPE_LRU_HASH, 0, kMaxCallees, struct CalleeKey, uint64_t);
// Until when. 127.0.0.1 stands for every client on this host.
DEFINE_MAP(doubted_clients, BPF_MAP_TYPE_LRU_HASH, 0, kMaxServingProcesses, struct CreditKey, uint64_t);
uint64_t last_doubt_ends_us;

RIPPLE_INLINE void NoteServing(uint32_t key, uint32_t instance) {
  const uint32_t* known = bpf_map_lookup_elem(&serving_processes, &key);
  if (!known || *known != instance) bpf_map_update_elem(&serving_processes, &key, &instance, BPF_ANY);
}

__noinline int NoteServingProcess(const struct Flow* flow) {
  if (!flow) return 0;
  NoteServing(flow->process, flow->instance);
  if (flow->forked) NoteServing(flow->parent | kForksOf, flow->instance);
  return NoteFront(flow);
}

RIPPLE_INLINE struct CreditKey KeyOfDoubt(struct WireAddress address, bool is_here, uint32_t instance) {
  const struct CreditKey key = {is_here ? MapV4(bpf_htonl(INADDR_LOOPBACK)) : address, instance};
  return key;
}

__noinline int NoteCallee(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  const uint32_t* instance = bpf_map_lookup_elem(&serving_processes, COPY(flow->process));
  if (!instance) return 0;
  const struct CalleeKey key = {ServerSocket(visit), *instance};
  uint64_t* called_us = bpf_map_lookup_elem(&callees, &key);
  if (called_us && Since(visit, *called_us) < kCalleeMemoryUs) {
    if (Since(visit, *called_us) > kCalleeNoteUs) *called_us = visit->now_us;
    return 0;
  }
  const bool is_here = visit->hook.loopback || bpf_map_lookup_elem(&local_addresses, &key.server.address);
  const struct CreditKey client = KeyOfDoubt(key.server.address, is_here, key.instance);
  const uint64_t until_us = last_doubt_ends_us = visit->now_us + kCalleeDoubtUs;
  bpf_map_update_elem(&doubted_clients, &client, &until_us, BPF_ANY);
  struct Nest* nest = NestOf(key.instance);
  if (nest) nest->new_callee_until_us = until_us;
  bpf_map_update_elem(&callees, &key, COPY(visit->now_us), BPF_ANY);
  return 0;
}

// For the start of each message that leaves a socket here.
RIPPLE_INLINE void NoteSender(const struct Visit* visit, struct Flow* flow) {
  if (flow->process == 0 || (flow->serves && flow->instance == 0)) return;
  if (flow->noted_us != 0 && Since(visit, flow->noted_us) < kCalleeNoteUs) return;
  flow->noted_us = visit->now_us;
  flow->serves ? NoteServingProcess(flow) : NoteCallee(visit, flow);
}

__noinline int FindDoubt(const struct Visit* visit, const struct Flow* flow, bool is_here) {
  if (!visit || !flow) return false;
  const struct CreditKey key = KeyOfDoubt(ClientAddress(visit), is_here, flow->instance);
  const uint64_t* until_us = bpf_map_lookup_elem(&doubted_clients, &key);
  return until_us && visit->now_us < *until_us;
}

// For a flow that an instance serves.
RIPPLE_INLINE bool ClientIsNewCallee(const struct Visit* visit, const struct Flow* flow) {
  return visit->now_us < last_doubt_ends_us &&
         (FindDoubt(visit, flow, false) || (flow->client_is_here && FindDoubt(visit, flow, true)));
}
