// UDP has no handshake. This tells which end of a flow is the client, when that is in doubt, and whether the
// host's firewall let a datagram through.
#pragma once

#include "roles/agent/kernel/bpf/accounts.h"
#include "roles/agent/kernel/bpf/events.h"
#include "roles/agent/kernel/bpf/translation.h"
#include "roles/agent/kernel/bpf/visit.h"

enum {
  kFirstRepliesUs = 2000000,  // a datagram that follows this much silence is taken to be no reply
  kUdpFlowUs = 120000000,     // after this much, a connection tracker would start a new flow too
  kFirstEphemeralPort = 32768,
  kWayToSocketUs = 10000,  // from the ingress hook, with a hold
  kMaxStrays = 4096,
};

// Whether this host serves a lasting flow whose start was seen. The key's client is this host's end.
DEFINE_MAP(udp_roles, BPF_MAP_TYPE_LRU_HASH, 0, kMaxUdpRoles, struct Tuple, bool);

// A datagram that came for a port with no socket. A NAT rule may yet lead it to one.
struct Stray {
  uint64_t arrived_us;
  struct Tuple tuple;
  uint32_t reported_span;
};

// Each sender's latest, by the hash of its address and port.
DEFINE_MAP(strays, BPF_MAP_TYPE_LRU_HASH, 0, kMaxStrays, uint64_t, struct Stray);

RIPPLE_INLINE struct Tuple FromThisEnd(const struct Visit* visit) {
  return visit->leaving ? visit->packet.tuple : Reversed(&visit->packet.tuple);
}

RIPPLE_INLINE bool IsEphemeral(uint16_t port) { return port >= kFirstEphemeralPort; }

// Whether the other end's port looks like one that a kernel picked, and this end's doesn't. This end's own
// number never says that it calls: its socket tells whether the port was chosen.
RIPPLE_INLINE bool LooksServed(const struct Tuple* ends) {
  return !IsEphemeral(ends->client_port) && IsEphemeral(ends->server_port);
}

// For a new flow on a chosen port. This end has been taken for the client if it spoke first or is
// `connected`. Just after the programs were attached, the first speaker may be answering a datagram which
// came before them.
__noinline int WeighFirstSpeaker(struct Visit* visit, struct Flow* flow, bool connected) {
  if (!visit || !flow) return 0;
  if (visit->now_us > control.attached_us + kFirstRepliesUs) {
    flow->to_remember = !connected || visit->leaving;
    return 0;
  }
  const struct Tuple ends = FromThisEnd(visit);
  const bool* serves = bpf_map_lookup_elem(&udp_roles, &ends);
  if (serves) {
    flow->serves = *serves;
  } else if (connected) {
    flow->plan_decides = ends.client_port != ends.server_port;
  } else {
    flow->plan_decides = LooksServed(&ends);
    flow->doubted = !(flow->serves && flow->plan_decides);
  }
  return 0;
}

// What the ports and the plan would say anyway takes no room, so a server's many clients push nothing out.
__noinline int RememberRole(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  const struct Tuple ends = FromThisEnd(visit);
  const bool serves = flow->serves;
  if (serves && LooksServed(&ends)) {
    bpf_map_delete_elem(&udp_roles, &ends);
  } else {
    bpf_map_update_elem(&udp_roles, &ends, &serves, BPF_ANY);
  }
  flow->to_remember = false;
  return 0;
}

// Returns false if the datagram begins a new flow between the same ports.
RIPPLE_INLINE bool GoesOn(struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  ReadClock(visit);
  const uint64_t last_us =
      flow->requests.last_us > flow->replies.last_us ? flow->requests.last_us : flow->replies.last_us;
  if (last_us != 0 && Since(visit, last_us) >= (flow->doubted ? kFirstRepliesUs : kUdpFlowUs)) return false;
  if (flow->to_remember && Since(visit, flow->since_us) >= kFirstRepliesUs) RememberRole(visit, flow);
  // A port may pass to another program without a packet to say so.
  const uint32_t cookie = visit->leaving ? bpf_get_socket_cookie(skb) : flow->identity;
  if (cookie == flow->identity) return true;
  if (!flow->serves && flow->identity != 0) return false;
  flow->identity = cookie;
  flow->owner = 0;
  flow->owner_tries = 0;
  return true;
}

// For a datagram of a flow that seemed to be this host's call. Says if the plan makes it a reply.
__noinline int IsPlannedReply(const struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow) return false;
  const struct Tuple* sent = &visit->packet.tuple;
  const struct Listener sender = {sent->client, sent->client_port, true};
  return flow->plan_decides && InstanceAt(sender) != 0;
}

// The plan doesn't have a published port's container until a request has shown it, but the tracker knows.
RIPPLE_INLINE bool IsTranslatedRequest(struct __sk_buff* skb, const struct Visit* visit) {
  const unsigned long tracking = visit->hook.container ? TrackingOf(skb) : 0;
  return tracking != 0 && !IsReply(tracking);
}

// The process guesses the direction of such a flow, whatever the sensor. It is never held.
__noinline int ReportDoubted(struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow || !record_flows) return 0;
  struct Event event = {0};
  Describe(visit, visit->from_client ? kEventRequest : kEventReply, &event);
  event.doubted = true;
  if (!flow->serves) event.detail = flow->owner;
  Emit(&event);
  return 0;
}

RIPPLE_INLINE bool IsFirstReportInSpan(uint32_t* reported_span, uint64_t time_us) {
  const uint32_t span = (time_us + control.wall_offset_us) / span_us;
  if (*reported_span == span) return false;
  *reported_span = span;
  return true;
}

// On a host with UDP tunnels, GRO looks up the socket of the next datagram too, ahead of the firewall.
RIPPLE_INLINE bool IsOnItsWay(uint64_t arrived_us) {
  return bpf_ktime_get_ns() / 1000 <= arrived_us + kWayToSocketUs;
}

// For a datagram with no flow, ahead of the programs' own search for its socket, which is no delivery.
__noinline int EndStray(const struct Visit* visit) {
  if (!visit) return 0;
  const uint64_t sender = HashEnd(flow_seed, &visit->packet.tuple.client, visit->packet.tuple.client_port);
  struct Stray* stray = bpf_map_lookup_elem(&strays, &sender);
  if (stray) stray->arrived_us = 0;
  return 0;
}

__noinline int NoteStray(const struct Visit* visit) {
  if (!visit) return 0;
  const struct Tuple* sent = &visit->packet.tuple;
  const uint64_t sender = HashEnd(flow_seed, &sent->client, sent->client_port);
  struct Stray* known = bpf_map_lookup_elem(&strays, &sender);
  const struct Stray stray = {.arrived_us = bpf_ktime_get_ns() / 1000, .tuple = *sent};
  if (known && SameTuple(&known->tuple, sent)) {
    known->arrived_us = stray.arrived_us;
  } else {
    bpf_map_update_elem(&strays, &sender, &stray, BPF_ANY);
  }
  return 0;
}

// For a delivery with no flow. If it is a stray that was redirected, it is reported under the port that its
// sender dialed. With no reply it never gets a flow, so it is not held.
RIPPLE_INLINE void ReportRedirected(uint64_t sender, struct Event* event) {
  struct Stray* stray = record_flows ? bpf_map_lookup_elem(&strays, &sender) : 0;
  if (!stray || SameTuple(&stray->tuple, &event->tuple)) return;
  const uint64_t arrived_us = stray->arrived_us;
  if (!IsOnItsWay(arrived_us) || !IsFirstReportInSpan(&stray->reported_span, arrived_us)) return;
  event->tuple = stray->tuple;
  event->time_ns = arrived_us * 1000;
  event->kind = kEventUdp;
  Emit(event);
}

// For a datagram that has passed the firewall, and is about to be given to a socket that is not connected.
RIPPLE_INLINE void ReportDelivery(const struct bpf_sk_lookup* lookup) {
  struct Event event = {.side = kSideInbound, .udp = true};
  struct Tuple* ends = &event.tuple;
  if (lookup->family == kFamilyV4) {
    ends->client = MapV4(lookup->remote_ip4);
    ends->server = MapV4(lookup->local_ip4);
  } else {
#pragma unroll
    for (int i = 0; i < 4; ++i) {
      ends->client.words[i] = *(const volatile uint32_t*)&lookup->remote_ip6[i];
      ends->server.words[i] = *(const volatile uint32_t*)&lookup->local_ip6[i];
    }
  }
  ends->client_port = bpf_ntohs(lookup->remote_port);
  ends->server_port = lookup->local_port;
  const uint64_t sender = HashEnd(flow_seed, &ends->client, ends->client_port);
  const uint64_t key = FlowKey(HashEnd(flow_seed, &ends->server, ends->server_port), sender, true);
  struct Flow* flow = bpf_map_lookup_elem(&flows, &key);
  if (!flow) return ReportRedirected(sender, &event);
  if (!flow->serves || !IsOnItsWay(flow->requests.last_us)) return;
  if (!IsFirstReportInSpan(&flow->reported_span, flow->requests.last_us)) return;
  event.time_ns = flow->requests.last_us * 1000 + 999;  // not before the request's own event
  event.kind = record_messages || flow->doubted ? kEventDelivered : kEventUdp;
  event.doubted = flow->doubted;
  Emit(&event);
}
