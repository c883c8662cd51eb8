// Where messages are not recorded, this picks the one reply of a connection that may become a trial.
//
// It should be the last. A hold on a handshake's reply would also move the server's work, which could then
// get in another request's way. So a connection is taken to have as many replies as its port's latest one
// had.
#pragma once

#include "roles/agent/kernel/bpf/sensor.h"

enum { kMaxCountedPorts = 4096 };

DEFINE_MAP(replies_by_port, BPF_MAP_TYPE_LRU_HASH, 0, kMaxCountedPorts, uint32_t, uint32_t);

RIPPLE_INLINE uint32_t ServersPort(const struct Visit* visit) {
  return visit->from_client ? visit->packet.tuple.server_port : visit->packet.tuple.client_port;
}

// For the start of each of a server's messages.
__noinline int SeemsLastReply(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow || MayBeServersGoodbye(visit, flow) || flow->reply_count == UINT8_MAX) return false;
  if (flow->reply_count > 0 && IsInTls(visit->bytes, kTlsAlert)) return false;
  if (flow->reply_count == 0) {
    const uint32_t* usual = bpf_map_lookup_elem(&replies_by_port, COPY(ServersPort(visit)));
    flow->last_reply = usual ? *usual : 1;
  }
  flow->reply_count += 1;
  return flow->reply_count == flow->last_reply;
}

// For a FIN or a reset.
__noinline int NoteReplyCount(const struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow || flow->reply_count == flow->last_reply) return 0;
  const uint32_t count = flow->reply_count;
  bpf_map_update_elem(&replies_by_port, COPY(ServersPort(visit)), &count, BPF_ANY);
  return 0;
}
