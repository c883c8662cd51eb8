// Tells the calls that an instance may have made to itself from those of its neighbours on the host.
//
// A family is a program with the processes that it has forked, such as a proxy and its workers. A call is the
// instance's own if its family has answered for that instance. A program that the instance calls at an
// unlisted port may pass those calls back, so it gets to make one call as a neighbour for each answer that it
// gives to others, at any port. The same goes for any program that it calls in turn, which may also spend
// what the outer one has saved.
#pragma once

#include "roles/agent/kernel/bpf/owner.h"
#include "roles/agent/kernel/bpf/translation.h"
#include "roles/agent/kernel/bpf/visit.h"

enum { kMostSavedAnswers = 256, kMostProxiesAsked = 3 };

struct FamilyKey {
  uint32_t family;
  uint32_t instance;
};
DEFINE_MAP(answerers, BPF_MAP_TYPE_LRU_HASH, 0, kMaxSenders, struct FamilyKey, bool);
// The instance for which each family has answered last, or else whose calls it may pass on.
DEFINE_MAP(family_instances, BPF_MAP_TYPE_LRU_HASH, 0, kMaxSenders, uint32_t, uint32_t);
// For such a proxy. Under instance 0, how many answers it has given. Under
// another, how many of those went to that instance, or have been spent on calls to it.
DEFINE_MAP(proxy_answers, BPF_MAP_TYPE_LRU_HASH, 0, kMaxSenders, struct FamilyKey, uint32_t);
// The proxy that each such proxy has answered last.
DEFINE_MAP(outer_proxies, BPF_MAP_TYPE_LRU_HASH, 0, kMaxSenders, uint32_t, uint32_t);

// Returns 0 if this packet doesn't tell. A fork keeps the address of the stack, and an exec draws a new one.
RIPPLE_INLINE uint32_t FamilyOfSender(struct __sk_buff* skb) {
  const struct sock* sk = BPF_CORE_READ(KernelPacket(skb), sk);
  struct task_struct* task = bpf_get_current_task_btf();
  return sk && HasOpen(task, sk) ? MixIn(flow_seed, task->mm->start_stack) | 1 : 0;
}

RIPPLE_INLINE void NoteAnswerer(const struct Flow* flow) {
  const struct FamilyKey key = {flow->server_family, flow->instance};
  if (!bpf_map_lookup_elem(&answerers, &key))
    bpf_map_update_elem(&answerers, &key, COPY((bool)true), BPF_ANY);
  const uint32_t* last = bpf_map_lookup_elem(&family_instances, &key.family);
  if (!last || *last != key.instance)
    bpf_map_update_elem(&family_instances, &key.family, &key.instance, BPF_ANY);
}

RIPPLE_INLINE uint32_t* AnswersOf(const struct FamilyKey* key, uint32_t at_first) {
  uint32_t* answers = bpf_map_lookup_elem(&proxy_answers, key);
  if (answers) return answers;
  bpf_map_update_elem(&proxy_answers, key, &at_first, BPF_NOEXIST);
  return bpf_map_lookup_elem(&proxy_answers, key);
}

RIPPLE_INLINE void NoteOuterProxy(const struct Flow* flow, uint32_t instance) {
  const struct FamilyKey caller = {flow->client_family, instance};
  if (caller.family == flow->server_family || bpf_map_lookup_elem(&answerers, &caller)) return;
  const uint32_t inner = flow->server_family;
  const uint32_t* last = bpf_map_lookup_elem(&outer_proxies, &inner);
  if (!last || *last != caller.family) bpf_map_update_elem(&outer_proxies, &inner, &caller.family, BPF_ANY);
}

__noinline int NoteProxysAnswer(const struct Flow* flow) {
  if (!flow) return 0;
  const uint32_t* caller =
      flow->client_family != 0 ? bpf_map_lookup_elem(&family_instances, COPY(flow->client_family)) : 0;
  const bool makes_proxy = caller && flow->instance == 0;
  struct FamilyKey key = {.family = flow->server_family};
  uint32_t* given = makes_proxy ? AnswersOf(&key, 0) : bpf_map_lookup_elem(&proxy_answers, &key);
  if (!given) return 0;
  const uint32_t before = __sync_fetch_and_add(given, 1);
  if (!caller) return 0;
  key.instance = *caller;
  if (makes_proxy && !bpf_map_lookup_elem(&family_instances, &key.family))
    bpf_map_update_elem(&family_instances, &key.family, &key.instance, BPF_NOEXIST);
  uint32_t* spent = makes_proxy ? AnswersOf(&key, before) : bpf_map_lookup_elem(&proxy_answers, &key);
  if (!spent) return 0;
  __sync_fetch_and_add(spent, 1);
  NoteOuterProxy(flow, key.instance);
  return 0;
}

// Returns false if the proxy has saved none.
RIPPLE_INLINE bool SpendAnswer(struct FamilyKey* proxy) {
  uint32_t* spent = bpf_map_lookup_elem(&proxy_answers, proxy);
  proxy->instance = 0;
  const uint32_t* given = bpf_map_lookup_elem(&proxy_answers, proxy);
  if (!spent || !given) return false;
  const int32_t saved = (int32_t)(*given - *spent);
  if (saved < 0) *spent = *given;
  if (saved > kMostSavedAnswers) *spent = *given - kMostSavedAnswers;
  if (saved > 0) __sync_fetch_and_add(spent, 1);
  return saved > 0;
}

// Ask once for each call to an instance from a known family.
__noinline int IsOwnCall(const struct Flow* flow) {
  if (!flow) return false;
  struct FamilyKey key = {flow->client_family, flow->instance};
  if (bpf_map_lookup_elem(&answerers, &key)) return true;
  if (!bpf_map_lookup_elem(&proxy_answers, &key)) return false;
  for (int asked = 0; asked < kMostProxiesAsked; ++asked) {
    if (SpendAnswer(&key)) return false;
    const uint32_t* outer = bpf_map_lookup_elem(&outer_proxies, &key.family);
    if (!outer) break;
    key = (struct FamilyKey){*outer, flow->instance};
  }
  return true;
}

RIPPLE_INLINE void LearnServersFamily(struct __sk_buff* skb, const struct Visit* visit, struct Flow* flow) {
  if (flow->server_family == 0) {
    flow->server_family = FamilyOfSender(skb);
    if (flow->server_family == 0) return;
    if (flow->instance != 0) NoteAnswerer(flow);
  }
  // A handshake's turns belong to the first request.
  if (visit->first || (record_messages && visit->payload == kPayloadTurn && flow->extra_turns == 0))
    NoteProxysAnswer(flow);
}

// For a packet from a client on this host. A container's end of the flow is known as it was before NAT.
__noinline uint32_t FamilyOfClient(struct __sk_buff* skb, const struct Visit* visit) {
  if (!visit) return 0;
  const struct Flow* other_end = bpf_map_lookup_elem(&flows, COPY(KeyAt(visit, true)));
  if (other_end) return other_end->client_family;
  const unsigned long tracking = TrackingOf(skb);
  struct TranslationScratch* scratch = tracking != 0 ? GetTranslationScratch() : 0;
  if (!scratch) return 0;
  ReadTranslation(skb, EntryIn(tracking), &scratch->value.latest);
  other_end = bpf_map_lookup_elem(&flows, COPY(KeyOf(&scratch->value.latest.original, visit->udp, true)));
  return other_end ? other_end->client_family : 0;
}

RIPPLE_INLINE void JudgeLocalCall(struct __sk_buff* skb, const struct Visit* visit, struct Flow* flow) {
  if (flow->client_family == 0) flow->client_family = FamilyOfClient(skb, visit);
  const bool is_call = visit->packet.tcp.syn || (record_messages && StartsMessage(visit));
  if (flow->instance == 0 || flow->client_family == 0 || !is_call) return;
  const bool own = IsOwnCall(flow);
  if (flow->own_call && !own) flow->deferred.requests = 0;  // they would be booked as a neighbour's
  flow->own_call = own;
}

// For a SYN, and the start of each message.
__noinline int LearnFamily(struct __sk_buff* skb, const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  if (!flow->serves) {
    if (visit->leaving && flow->client_family == 0) flow->client_family = FamilyOfSender(skb);
  } else if (visit->leaving) {
    LearnServersFamily(skb, visit, flow);
  } else if (flow->client_is_here) {
    JudgeLocalCall(skb, visit, flow);
  }
  return 0;
}
