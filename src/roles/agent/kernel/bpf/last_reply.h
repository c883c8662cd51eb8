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

// For a FIN, a reset, or a server's goodbye. Flow records take a connection's end for its answer. That is
// wrong if there was time for a hold between the server's close and the client's, or else the server's last
// message.
__noinline int NoteLateClose(struct Visit* visit, struct Flow* flow, uint32_t is_goodbye) {
  if (!visit || !flow || !flow->serves || flow->replies.last_us == 0 || (flow->fins & kServerFin)) return 0;
  ReadClock(visit);
  const bool client_has_closed = flow->fins & kClientFin;
  if (visit->from_client) {
    if (!client_has_closed) flow->requests.last_us = visit->now_us;
    return 0;
  }
  uint32_t idle_us = Since(visit, flow->requests.last_us);
  if (!client_has_closed)
    idle_us = is_goodbye ? Least(idle_us, visit->silence_us) : Since(visit, flow->replies.last_us);
  if (idle_us < kShortestHoldUs) return 0;
  struct Event event = {
      .time_ns = visit->now_ns, .kind = kEventLateClose, .detail = visit->packet.tuple.server_port};
  Emit(&event);
  return 0;
}

// For each payload.
__noinline int NoteLateGoodbye(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow || visit->udp || visit->from_client) return 0;
  const bool is_goodbye = (flow->fins & kClientFin) || (!visit->first && IsInTls(visit->bytes, kTlsAlert));
  return is_goodbye ? NoteLateClose(visit, flow, true) : 0;
}
