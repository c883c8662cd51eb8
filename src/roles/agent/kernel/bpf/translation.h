// Notes what the host's NAT rules make of its containers' connections. A container's veth carries them before
// translation one way and after it the other, and roles/agent/owners/translations.h renames them.
#pragma once

#include "roles/agent/kernel/bpf/kernel_types.h"
#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/kernel/bpf/packet.h"

// From the kernel's connection tracker.
enum { kTrackingStateBits = 7, kFirstReplyState = 3, kTranslatedBits = 0x30 };

struct TranslationScratch {
  struct TranslationKey key;
  struct TranslationHistory value;
};

DEFINE_MAP(translations, BPF_MAP_TYPE_LRU_HASH, 0, kMaxTranslations, struct TranslationKey,
           struct TranslationHistory);
DEFINE_MAP(translation_scratch, BPF_MAP_TYPE_PERCPU_ARRAY, 0, 1, uint32_t, struct TranslationScratch);

RIPPLE_INLINE const struct nf_conn* EntryIn(unsigned long tracking) {
  return (const struct nf_conn*)(tracking & ~(unsigned long)kTrackingStateBits);
}

RIPPLE_INLINE bool IsReply(unsigned long tracking) {
  return (tracking & kTrackingStateBits) >= kFirstReplyState;
}

// Reads the sender of a tracked tuple.
RIPPLE_INLINE uint16_t ReadSource(const struct nf_conntrack_tuple* tuple, bool v4,
                                  struct WireAddress* address) {
  BPF_CORE_READ_INTO(address, tuple, src.u3);
  if (v4) *address = MapV4(address->words[0]);
  return bpf_ntohs(BPF_CORE_READ(tuple, src.u.all));
}

RIPPLE_INLINE uint16_t ReadDestination(const struct nf_conntrack_tuple* tuple, bool v4,
                                       struct WireAddress* address) {
  BPF_CORE_READ_INTO(address, tuple, dst.u3);
  if (v4) *address = MapV4(address->words[0]);
  return bpf_ntohs(BPF_CORE_READ(tuple, dst.u.all));
}

RIPPLE_INLINE bool SameTuple(const struct Tuple* a, const struct Tuple* b) {
  uint32_t difference = (a->client_port ^ b->client_port) | (a->server_port ^ b->server_port);
  for (int i = 0; i < 4; ++i) {
    difference |= (a->client.words[i] ^ b->client.words[i]) | (a->server.words[i] ^ b->server.words[i]);
  }
  return difference == 0;
}

// The tracker's entry and the packet's state in one word, or 0 unless the host translates its connection.
RIPPLE_INLINE unsigned long TrackingOf(struct __sk_buff* skb) {
  if (!bpf_core_type_exists(struct nf_conn) || !bpf_core_field_exists(KernelPacket(skb)->_nfct)) return 0;
  const unsigned long tracking = BPF_CORE_READ(KernelPacket(skb), _nfct);
  const struct nf_conn* entry = EntryIn(tracking);
  return entry && (BPF_CORE_READ(entry, status) & kTranslatedBits) ? tracking : 0;
}

// On loopback a request has been translated and its reply translated back, so they seem to be of two flows.
// This gives the reply the request's addresses. Returns whether the connection is translated at all.
__noinline int MatchLoopbackReply(struct __sk_buff* skb, struct Tuple* sent) {
  const unsigned long tracking = TrackingOf(skb);
  if (!sent || tracking == 0) return false;
  if (!IsReply(tracking)) return true;
  const struct nf_conntrack_tuple* back = &EntryIn(tracking)->tuplehash[1].tuple;
  const bool v4 = skb->protocol == bpf_htons(ETH_P_IP);
  sent->client_port = ReadSource(back, v4, &sent->client);
  sent->server_port = ReadDestination(back, v4, &sent->server);
  return true;
}

RIPPLE_INLINE void StoreTranslation(struct TranslationScratch* scratch) {
  const struct Translation* now = &scratch->value.latest;
  struct TranslationHistory* known = bpf_map_lookup_elem(&translations, &scratch->key);
  scratch->value.changed_ns = 0;
  if (known && SameTuple(&known->latest.original, &now->original) &&
      SameTuple(&known->latest.translated, &now->translated)) {
    if (now->server_link != 0) known->latest.server_link = now->server_link;
    return;
  }
  if (known) {
    scratch->value.earlier = known->latest;
    scratch->value.changed_ns = bpf_ktime_get_ns();
  }
  bpf_map_update_elem(&translations, &scratch->key, &scratch->value, BPF_ANY);
  // A full table drops an entry that was never looked up at once, and an unanswered SYN's would be one.
  bpf_map_lookup_elem(&translations, &scratch->key);
}

// For a packet that the host is sending or forwarding. The tracker's entry is still on it.
__noinline int NoteTranslation(struct __sk_buff* skb, bool into_container) {
  const unsigned long tracking = TrackingOf(skb);
  if (tracking == 0) return 0;
  const struct nf_conn* entry = EntryIn(tracking);
  const bool reply = IsReply(tracking);
  const bool forwarded = skb->ingress_ifindex != 0;
  if (reply && forwarded && !into_container) return 0;  // its server is in a container, or elsewhere
  const uint32_t only = 0;
  struct TranslationScratch* scratch = bpf_map_lookup_elem(&translation_scratch, &only);
  if (!scratch) return 0;

  const struct nf_conntrack_tuple* there = &entry->tuplehash[0].tuple;
  const struct nf_conntrack_tuple* back = &entry->tuplehash[1].tuple;
  const uint8_t protocol = BPF_CORE_READ(there, dst.protonum);
  if (protocol != IPPROTO_TCP && protocol != IPPROTO_UDP) return 0;
  const bool v4 = skb->protocol == bpf_htons(ETH_P_IP);
  struct Translation* now = &scratch->value.latest;
  now->original.client_port = ReadSource(there, v4, &now->original.client);
  now->original.server_port = ReadDestination(there, v4, &now->original.server);
  now->translated.server_port = ReadSource(back, v4, &now->translated.server);
  now->translated.client_port = ReadDestination(back, v4, &now->translated.client);
  now->forwarded = forwarded;
  now->server_link = into_container && !reply ? skb->ifindex : 0;

  scratch->key.udp = protocol == IPPROTO_UDP;
  scratch->key.tuple = now->original;
  StoreTranslation(scratch);
  scratch->key.tuple = now->translated;
  if (now->server_link != 0) StoreTranslation(scratch);
  return 0;
}
