// A UDP server's reply need not come from the address that was dialed: a wildcard socket answers from the
// address that its route gives, and a request to a group from the host's own. Such a reply begins a flow of
// its own, and must not pass for a call.
#pragma once

#include <linux/if_packet.h>

#include "roles/agent/kernel/bpf/visit.h"

enum {
  kMaxOpenQuestions = 8192,
  kGroupRepliesUs = 2000000,  // what goes to a group may be an announcement, which nothing answers
};

// Until when an unanswered flow's latest request may be answered, under a key that leaves out its server's
// address.
DEFINE_MAP(open_questions, BPF_MAP_TYPE_LRU_HASH, 0, kMaxOpenQuestions, uint64_t, uint64_t);

RIPPLE_INLINE uint64_t QuestionKey(const struct WireAddress* client, uint16_t client_port,
                                   uint16_t server_port, bool at_server) {
  return MixIn(HashEnd(flow_seed, client, client_port), (uint32_t)server_port << 1 | at_server);
}

RIPPLE_INLINE bool IsForGroup(const struct __sk_buff* skb) {
  return skb->pkt_type == PACKET_MULTICAST || skb->pkt_type == PACKET_BROADCAST;
}

// For a client's datagram, at either end.
__noinline int NoteQuestion(struct Visit* visit, uint32_t open_us) {
  if (!visit) return 0;
  ReadClock(visit);
  const struct Tuple* sent = &visit->packet.tuple;
  const uint64_t key = QuestionKey(&sent->client, sent->client_port, sent->server_port, !visit->leaving);
  const uint64_t until_us = visit->now_us + open_us;
  uint64_t* known = bpf_map_lookup_elem(&open_questions, &key);
  if (known) {
    *known = until_us;
  } else {
    bpf_map_update_elem(&open_questions, &key, &until_us, BPF_ANY);
  }
  return 0;
}

// For a datagram that begins a flow, at either end.
__noinline int MayAnswerOtherFlow(const struct Visit* visit) {
  if (!visit) return false;
  const struct Tuple* sent = &visit->packet.tuple;
  const uint64_t key = QuestionKey(&sent->server, sent->server_port, sent->client_port, visit->leaving);
  const uint64_t* until_us = bpf_map_lookup_elem(&open_questions, &key);
  return until_us && visit->now_us < *until_us;
}

// For the first reply on a flow, at either end.
__noinline int CloseQuestion(const struct Visit* visit) {
  if (!visit) return 0;
  const struct Tuple* sent = &visit->packet.tuple;
  const uint64_t key = QuestionKey(&sent->server, sent->server_port, sent->client_port, visit->leaving);
  bpf_map_delete_elem(&open_questions, &key);
  return 0;
}
