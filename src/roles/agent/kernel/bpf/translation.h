// Notes what the host's NAT rules make of its containers' connections. A container's veth carries them before
// translation one way and after it the other, and roles/agent/owners/translations.h renames them.
#pragma once

#include "roles/agent/kernel/bpf/kernel_types.h"
#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/kernel/bpf/packet.h"

// From the kernel's connection tracker.
enum { kTrackingStateBits = 7, kFirstReplyState = 3, kTranslatedBits = 0x30 };

enum {
  kWayToContainerNs = 1000000,  // a call of the host's own is reported on the bridge, and noted on the veth
  kWayThroughHostNs = 1000000000,
};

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

// A translated connection's two directions seem to be of two flows where the hook comes after NAT one way and
// before it the other. On loopback this gives a reply the addresses that its server sent. On a bridge,
// br_netfilter translates ahead of the ingress hook, and this gives any packet those that it came in with.
// Returns whether the packet has been translated.
__noinline int MatchTranslated(struct __sk_buff* skb, struct Tuple* sent, bool ingress) {
  const unsigned long tracking = TrackingOf(skb);
  if (!sent || tracking == 0) return false;
  if (!IsReply(tracking) && !ingress) return true;
  const struct nf_conntrack_tuple* there = &EntryIn(tracking)->tuplehash[0].tuple;
  const struct nf_conntrack_tuple* back = &EntryIn(tracking)->tuplehash[1].tuple;
  const struct nf_conntrack_tuple* as_sent = IsReply(tracking) ? back : there;
  const bool v4 = skb->protocol == bpf_htons(ETH_P_IP);
  sent->client_port = ReadSource(as_sent, v4, &sent->client);
  sent->server_port = ReadDestination(as_sent, v4, &sent->server);
  return true;
}

RIPPLE_INLINE struct TranslationScratch* GetTranslationScratch(void) {
  const uint32_t only = 0;
  return bpf_map_lookup_elem(&translation_scratch, &only);
}

RIPPLE_INLINE bool SameTranslation(const struct Translation* a, const struct Translation* b) {
  return SameTuple(&a->original, &b->original) && SameTuple(&a->translated, &b->translated);
}

RIPPLE_INLINE void ReadTranslation(struct __sk_buff* skb, const struct nf_conn* entry,
                                   struct Translation* read) {
  const struct nf_conntrack_tuple* there = &entry->tuplehash[0].tuple;
  const struct nf_conntrack_tuple* back = &entry->tuplehash[1].tuple;
  const bool v4 = skb->protocol == bpf_htons(ETH_P_IP);
  read->original.client_port = ReadSource(there, v4, &read->original.client);
  read->original.server_port = ReadDestination(there, v4, &read->original.server);
  read->translated.server_port = ReadSource(back, v4, &read->translated.server);
  read->translated.client_port = ReadDestination(back, v4, &read->translated.client);
}

// For a SYN. What was noted for its tuple belongs to an earlier connection, unless this very packet bears it.
__noinline int EndTranslation(struct __sk_buff* skb, const struct Tuple* sent, uint64_t now_ns) {
  struct TranslationScratch* scratch = counters.translations != 0 ? GetTranslationScratch() : 0;
  if (!scratch || !sent) return 0;
  scratch->key.tuple = *sent;
  scratch->key.udp = false;
  struct TranslationHistory* known = bpf_map_lookup_elem(&translations, &scratch->key);
  if (!known || known->latest.until_ns != 0) return 0;
  const unsigned long tracking = TrackingOf(skb);
  if (tracking != 0) ReadTranslation(skb, EntryIn(tracking), &scratch->value.latest);
  if (tracking == 0 || !SameTranslation(&known->latest, &scratch->value.latest))
    known->latest.until_ns = now_ns;
  return 0;
}

__noinline int StoreTranslation(void) {
  struct TranslationScratch* scratch = GetTranslationScratch();
  if (!scratch) return 0;
  struct Translation* now = &scratch->value.latest;
  struct TranslationHistory* known = bpf_map_lookup_elem(&translations, &scratch->key);
  const uint64_t ended_ns = known ? known->latest.until_ns : 0;
  // The SYN that ended it may have been given the same translation.
  if (known && SameTranslation(&known->latest, now) &&
      (ended_ns == 0 || now->seen_ns < ended_ns + kWayThroughHostNs)) {
    if (now->server_link != 0) known->latest.server_link = now->server_link;
    if (ended_ns != 0) known->latest.until_ns = 0;
    if (scratch->key.udp) known->latest.seen_ns = now->seen_ns;
    return 0;
  }
  now->from_ns = now->seen_ns - kWayToContainerNs;
  scratch->value.changes = 0;
  if (known) {
    const uint64_t until_ns = ended_ns != 0 ? ended_ns : now->seen_ns;
    scratch->value.earlier = known->latest;
    scratch->value.earlier.until_ns = until_ns;
    scratch->value.changes = known->changes + 1;
    if (now->from_ns < until_ns) now->from_ns = until_ns;
  }
  __sync_fetch_and_add(&counters.translations, 1);
  bpf_map_update_elem(&translations, &scratch->key, &scratch->value, BPF_ANY);
  // A full table drops an entry that was never looked up at once, and an unanswered SYN's would be one.
  bpf_map_lookup_elem(&translations, &scratch->key);
  return 0;
}

// For a packet that the host is sending or forwarding. The tracker's entry is still on it.
__noinline int NoteTranslation(struct __sk_buff* skb, bool into_container) {
  const unsigned long tracking = TrackingOf(skb);
  if (tracking == 0) return 0;
  const struct nf_conn* entry = EntryIn(tracking);
  const bool reply = IsReply(tracking);
  const bool forwarded = skb->ingress_ifindex != 0;
  if (reply && forwarded && !into_container) return 0;  // its server is in a container, or elsewhere
  struct TranslationScratch* scratch = GetTranslationScratch();
  if (!scratch) return 0;

  const uint8_t protocol = BPF_CORE_READ(&entry->tuplehash[0].tuple, dst.protonum);
  if (protocol != IPPROTO_TCP && protocol != IPPROTO_UDP) return 0;
  struct Translation* now = &scratch->value.latest;
  ReadTranslation(skb, entry, now);
  now->seen_ns = bpf_ktime_get_ns();
  now->forwarded = forwarded;
  now->looped = skb->ifindex == kLoopbackIndex;
  now->server_link = into_container && !reply ? skb->ifindex : 0;

  scratch->key.udp = protocol == IPPROTO_UDP;
  scratch->key.tuple = now->original;
  StoreTranslation();
  scratch->key.tuple = now->translated;
  if (now->server_link != 0 || now->looped) StoreTranslation();
  return 0;
}
