// Tells the calls that an instance may have made to itself from those of its neighbours on the host.
//
// A family is a program with the processes that it has forked, such as a proxy and its workers. A call may be
// the instance's own if its family has answered for that instance, or is unknown.
#pragma once

#include "roles/agent/kernel/bpf/owner.h"
#include "roles/agent/kernel/bpf/visit.h"

struct Answerer {
  uint32_t family;
  uint32_t instance;
};
DEFINE_MAP(answerers, BPF_MAP_TYPE_LRU_HASH, 0, kMaxSenders, struct Answerer, bool);

// Returns 0 if this packet doesn't tell. A fork keeps the address of the stack, and an exec draws a new one.
RIPPLE_INLINE uint32_t FamilyOfSender(struct __sk_buff* skb) {
  const struct sock* sk = BPF_CORE_READ(KernelPacket(skb), sk);
  struct task_struct* task = bpf_get_current_task_btf();
  return sk && HasOpen(task, sk) ? MixIn(flow_seed, task->mm->start_stack) | 1 : 0;
}

// For a SYN, and the start of each message.
__noinline int LearnFamily(struct __sk_buff* skb, const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  if (!flow->serves) {
    if (visit->leaving && flow->client_family == 0) flow->client_family = FamilyOfSender(skb);
  } else if (visit->leaving) {
    if (flow->instance == 0 || flow->family_noted) return 0;
    const struct Answerer answerer = {FamilyOfSender(skb), flow->instance};
    flow->family_noted = answerer.family != 0;
    if (flow->family_noted && !bpf_map_lookup_elem(&answerers, &answerer)) {
      bpf_map_update_elem(&answerers, &answerer, COPY((bool)true), BPF_ANY);
    }
  } else if (flow->client_is_here && flow->client_family == 0) {
    const struct Flow* other_end = bpf_map_lookup_elem(&flows, COPY(KeyAt(visit, true)));
    if (other_end) flow->client_family = other_end->client_family;
  }
  return 0;
}

// For the server's end of a flow.
RIPPLE_INLINE bool MayBeOwnCall(const struct Flow* flow) {
  const struct Answerer caller = {flow->client_family, flow->instance};
  return flow->client_is_here && (caller.family == 0 || bpf_map_lookup_elem(&answerers, &caller));
}
