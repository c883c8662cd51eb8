// UDP has no handshake. This tells which end of a flow is the client, when that is in doubt, and whether the
// host's firewall let a datagram through.
#pragma once

#include "roles/agent/kernel/bpf/accounts.h"
#include "roles/agent/kernel/bpf/events.h"
#include "roles/agent/kernel/bpf/other_address.h"
#include "roles/agent/kernel/bpf/roles.h"
#include "roles/agent/kernel/bpf/translation.h"
#include "roles/agent/kernel/bpf/visit.h"

enum {
  kPassingPauseUs = 1000000,  // a resolver seldom picks the same port again sooner
  kFirstEphemeralPort = 32768,
  kWayToSocketUs = 10000,  // from the ingress hook, with a hold
  kMaxArrivals = 4096,
};

// Whether this host serves a lasting flow whose start was seen. The key's client is this host's end.
DEFINE_MAP(udp_roles, BPF_MAP_TYPE_LRU_HASH, 0, kMaxUdpRoles, struct Tuple, bool);

// A datagram as it was addressed. A NAT rule may yet lead it to another port.
struct Dialed {
  uint64_t arrived_us;
  struct Tuple tuple;
  uint32_t reported_span;
  bool has_socket;  // one would take it as it is
  bool presumed;    // its delivery has been reported ahead of the firewall
  // Its sender dialed another socket last. If the two came in one batch, the next lookup is the other's.
  bool follows_another;
};

// Each sender's latest whose delivery is awaited, by the hash of its address and port.
DEFINE_MAP(arrivals, BPF_MAP_TYPE_LRU_HASH, 0, kMaxArrivals, uint64_t, struct Dialed);

RIPPLE_INLINE struct Tuple FromThisEnd(const struct Visit* visit) {
  return visit->leaving ? visit->packet.tuple : Reversed(&visit->packet.tuple);
}

RIPPLE_INLINE bool IsEphemeral(uint16_t port) { return port >= kFirstEphemeralPort; }

// Whether the other end's port looks like one that a kernel or a resolver picked, and this end's doesn't.
// This end's own number never says that it calls: its socket tells whether the port was chosen.
RIPPLE_INLINE bool LooksServed(const struct Tuple* ends) {
  if (ends->client_port == kDnsPort) return ends->server_port != kDnsPort;
  return !IsEphemeral(ends->client_port) && IsEphemeral(ends->server_port);
}

RIPPLE_INLINE bool HasPlan(void) { return control.rules_version != 0; }

// For a new flow on a chosen port. The first speaker is the client only if it can't be answering a datagram
// that came before the programs: they have watched for a whole silence, or since before the socket got any.
__noinline int WeighFirstSpeaker(struct Visit* visit, struct Flow* flow, bool new_socket) {
  if (!visit || !flow) return 0;
  const struct Tuple ends = FromThisEnd(visit);
  const int64_t watched_us = WatchedUs(visit->now_us);
  const bool settled = watched_us > kFirstRepliesUs;
  const bool seen_begin = watched_us > kUdpFlowUs || (settled && new_socket);
  const bool may_answer = MayAnswerOtherFlow(visit);
  const bool calls = seen_begin && visit->leaving && !may_answer;
  // It may as well be a call from a third host. It is listed as one, since a firewall takes it for one.
  flow->may_be_replies = may_answer && !visit->leaving;
  const bool* serves = calls || watched_us > kUdpFlowUs ? 0 : bpf_map_lookup_elem(&udp_roles, &ends);
  if (serves) {
    flow->serves = *serves;
  } else if (may_answer && visit->leaving) {
    flow->serves = true;
    flow->answers_other = true;
  } else if (!calls && flow->connected && ends.client_port != ends.server_port) {
    flow->plan_decides = true;
    flow->doubted = !visit->leaving && !HasPlan();
  } else if (seen_begin) {
    flow->serves = !visit->leaving;
    flow->to_remember = true;
  } else {
    flow->serves = !visit->leaving;
    flow->plan_decides = LooksServed(&ends);
    const bool guess = !(flow->serves && flow->plan_decides);
    // A server's passing clients would be too many to doubt, and no call is proved from a request that comes
    // in.
    flow->on_trust = guess && flow->serves;
    flow->doubted = guess && !(flow->serves && settled);
    flow->by_ports = !guess && !settled;
  }
  return 0;
}

// For a datagram with a payload. A client whose port was not chosen takes whatever arrives for a reply.
RIPPLE_INLINE void FollowQuestion(const struct __sk_buff* skb, struct Visit* visit, struct Flow* flow) {
  // Either the client has turned to this address, or what left was a call after all.
  if (flow->answers_other && visit->from_client && !IsEphemeral(visit->packet.tuple.client_port))
    flow->doubted = true;
  if (flow->may_be_replies && !visit->from_client) {
    flow->may_be_replies = false;
    flow->rules_version = 0;
  }
  if (flow->answered || flow->doubted || flow->may_be_replies || !flow->open_to_all) return;
  if (visit->from_client) {
    NoteQuestion(visit, IsForGroup(skb) ? kGroupRepliesUs : kUdpFlowUs);
  } else if (flow->requests.last_us != 0) {
    CloseQuestion(visit);
  }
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
  if (last_us != 0 && Since(visit, last_us) >= kUdpFlowUs) return false;
  // A port that comes back after a pause is another passing client, and no sign that the flow has lasted.
  if (flow->on_trust && !visit->leaving && Since(visit, last_us) >= kPassingPauseUs) {
    flow->since_us = visit->now_us;
    flow->doubted = false;
  }
  if (Since(visit, flow->since_us) >= kFirstRepliesUs) {
    if (flow->to_remember) RememberRole(visit, flow);
    if (flow->on_trust) flow->doubted = true;
    flow->on_trust = false;
  }
  if (flow->connected && flow->plan_decides && !flow->serves && HasPlan()) flow->doubted = false;
  // A port may pass to another program without a packet to say so. But a service that restarts may answer
  // what was sent to it, so a new socket ends no doubt.
  const uint32_t cookie = visit->leaving ? bpf_get_socket_cookie(skb) : flow->identity;
  if (cookie == flow->identity) return true;
  if (!flow->serves && flow->identity != 0 && !flow->doubted) return false;
  flow->identity = cookie;
  flow->owner = 0;
  flow->owner_tries = 0;
  return true;
}

// Whether the plan has this end's socket, if that is what decides the flow's direction.
__noinline int IsPlannedServer(const struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow || !flow->plan_decides) return false;
  const struct Tuple* sent = &visit->packet.tuple;
  const struct Listener here = {visit->leaving ? sent->client : sent->server,
                                visit->leaving ? sent->client_port : sent->server_port, true};
  return InstanceAt(here) != 0;
}

// The plan doesn't have a published port's container until a request has shown it, but the tracker knows.
RIPPLE_INLINE bool IsTranslatedRequest(struct __sk_buff* skb, const struct Visit* visit) {
  const unsigned long tracking = visit->hook.container ? TrackingOf(skb) : 0;
  return tracking != 0 && !IsReply(tracking);
}

// The process guesses the direction of such a flow, whatever the sensor. It is never held.
__noinline int ReportDoubted(struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow) return 0;
  struct Event event = {0};
  Describe(visit, visit->from_client ? kEventRequest : kEventReply, &event);
  event.doubted = true;
  event.fresh_doubt = flow->fresh_doubt;
  if (!flow->serves) event.detail = flow->owner;
  Emit(&event);
  return 0;
}

RIPPLE_INLINE uint32_t SpanAt(uint64_t time_us) { return (time_us + control.wall_offset_us) / span_us; }

RIPPLE_INLINE bool IsFirstReportInSpan(uint32_t* reported_span, uint64_t time_us) {
  const uint32_t span = SpanAt(time_us);
  if (*reported_span == span) return false;
  *reported_span = span;
  return true;
}

// On a host with UDP tunnels, GRO looks up the socket of the next datagram too, ahead of the firewall.
RIPPLE_INLINE bool IsOnItsWay(uint64_t arrived_us) {
  return bpf_ktime_get_ns() / 1000 <= arrived_us + kWayToSocketUs;
}

RIPPLE_INLINE bool IsDatagramBeforeNat(const struct Visit* visit) {
  return visit->udp && visit->hook.ingress && !visit->leaving;
}

// For a datagram to an address that the host is not known to have. If the plan lists its socket, a rule or a
// route may yet keep it here. It gets no flow, since it may as well be forwarded, and held at its real
// server.
__noinline int MayBeKeptHere(struct __sk_buff* skb, const struct Visit* visit) {
  if (!visit || !IsDatagramBeforeNat(visit) || IsForGroup(skb)) return false;
  const struct Listener dialed = {visit->packet.tuple.server, visit->packet.tuple.server_port, true};
  return bpf_map_lookup_elem(&listeners, &dialed) != 0;
}

// For a datagram with no flow, ahead of the programs' own search for its socket, which is no delivery.
__noinline int EndArrival(const struct Visit* visit) {
  if (!visit) return 0;
  const uint64_t sender = HashEnd(flow_seed, &visit->packet.tuple.client, visit->packet.tuple.client_port);
  struct Dialed* arrival = bpf_map_lookup_elem(&arrivals, &sender);
  if (arrival) arrival->arrived_us = 0;
  return 0;
}

__noinline int NoteArrival(const struct Visit* visit, bool has_socket, bool presumed) {
  if (!visit) return 0;
  const struct Tuple* sent = &visit->packet.tuple;
  const uint64_t sender = HashEnd(flow_seed, &sent->client, sent->client_port);
  struct Dialed* known = bpf_map_lookup_elem(&arrivals, &sender);
  const struct Dialed arrival = {.arrived_us = visit->now_us != 0 ? visit->now_us : bpf_ktime_get_ns() / 1000,
                                 .tuple = *sent,
                                 .has_socket = has_socket,
                                 .presumed = presumed,
                                 .follows_another = known != 0};
  if (known && SameTuple(&known->tuple, sent)) {
    known->arrived_us = arrival.arrived_us;
    known->has_socket = has_socket;
    known->presumed = presumed;
  } else {
    bpf_map_update_elem(&arrivals, &sender, &arrival, BPF_ANY);
  }
  return 0;
}

// `event` has the datagram's ends. `flow` is null if it has none.
RIPPLE_INLINE void EmitDelivery(const struct Flow* flow, uint64_t arrived_us, struct Event* event) {
  event->time_ns = arrived_us * 1000 + 999;  // not before the request's own event
  event->kind = flow && (record_messages || flow->doubted) ? kEventDelivered : kEventUdp;
  event->doubted = flow && flow->doubted;
  Emit(event);
}

// Says once in a span that the flow's latest datagram was delivered.
RIPPLE_INLINE void ConfirmDelivery(struct Flow* flow, uint64_t arrived_us, struct Event* event) {
  if (IsFirstReportInSpan(&flow->reported_span, arrived_us)) EmitDelivery(flow, arrived_us, event);
}

// For a datagram that has the firewall still to pass. No program sees it reach a connected socket, so its
// delivery is presumed, and firewall_drops.h takes that back.
__noinline int AwaitDelivery(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow || !(flow->serves || flow->doubted)) return 0;
  if (flow->connected) {
    struct Event event = {.tuple = visit->packet.tuple, .side = kSideInbound, .udp = true};
    if (flow->reported_span == SpanAt(visit->now_us)) return 0;
    NoteArrival(visit, true, true);
    ConfirmDelivery(flow, visit->now_us, &event);
  } else if (!flow->answered && flow->reported_span != SpanAt(visit->now_us)) {
    NoteArrival(visit, true, false);
  }
  return 0;
}

RIPPLE_INLINE struct Flow* FlowFrom(uint64_t sender, const struct Tuple* ends) {
  const uint64_t key = FlowKey(HashEnd(flow_seed, &ends->server, ends->server_port), sender, true);
  return FlowAt(key);
}

// Whether the receiver of a datagram that leaves is waiting for its first reply from another port here.
RIPPLE_INLINE bool IsAwaitedFromOtherPort(const struct Visit* visit) {
  const uint64_t peer = HashEnd(flow_seed, &visit->packet.tuple.server, visit->packet.tuple.server_port);
  const struct Dialed* arrival = bpf_map_lookup_elem(&arrivals, &peer);
  const struct Flow* asked = arrival ? FlowFrom(peer, &arrival->tuple) : 0;
  return asked && asked->serves && asked->replies.last_us == 0 &&
         Since(visit, asked->since_us) < kFirstRepliesUs;
}

// For a datagram that leaves, and begins a flow. Two kinds fit a call as well as a reply: one from a new port
// to a waiting client, as TFTP sends, and one from port 53 to a server's port that no known query asked for.
__noinline int DoubtOpening(struct __sk_buff* skb, const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow || flow->doubted || flow->answers_other) return 0;
  const struct Tuple* sent = &visit->packet.tuple;
  if (flow->serves) {
    const bool settled = WatchedUs(visit->now_us) > kFirstRepliesUs;
    if (sent->client_port != kDnsPort || sent->server_port == kDnsPort || IsEphemeral(sent->server_port) ||
        !settled || IsReply(TrackingOf(skb)) || MayAnswerOtherFlow(visit))
      return 0;
  } else if (!IsAwaitedFromOtherPort(visit)) {
    return 0;
  }
  flow->serves = false;
  flow->plan_decides = false;
  flow->doubted = true;
  flow->fresh_doubt = true;
  return 0;
}

// The host also translates the answer to a query that it has masqueraded, which has no flow if the query left
// before the programs watched. As with any flow that may be older than they are, the ports and the plan
// decide.
RIPPLE_INLINE bool MayAnswerUnseenQuery(const struct Dialed* arrival, const struct Tuple* delivered) {
  if (WatchedUs(arrival->arrived_us) > kUdpFlowUs || SameTuple(&arrival->tuple, delivered)) return false;
  const struct Listener dialed = {arrival->tuple.server, arrival->tuple.server_port, true};
  // GRO's lookup for the sender's next datagram has no translated port to go by.
  const bool by_ports = delivered->client_port == kDnsPort ||
                        (IsEphemeral(delivered->server_port) && !IsEphemeral(delivered->client_port));
  return by_ports && !bpf_map_lookup_elem(&listeners, &dialed);
}

// For a delivery with no flow. If it was redirected, or only a route makes its address local, it is reported
// as its sender dialed it. With no reply it never gets a flow, so it is not held.
RIPPLE_INLINE void ReportRedirected(uint64_t sender, struct Event* event) {
  struct Dialed* arrival = bpf_map_lookup_elem(&arrivals, &sender);
  if (!arrival || (!arrival->has_socket && SameTuple(&arrival->tuple, &event->tuple))) return;
  const uint64_t arrived_us = arrival->arrived_us;
  if (!IsOnItsWay(arrived_us) || MayAnswerUnseenQuery(arrival, &event->tuple)) return;
  event->tuple = arrival->tuple;
  struct Flow* dialed = FlowFrom(sender, &event->tuple);
  if (!IsFirstReportInSpan(dialed ? &dialed->reported_span : &arrival->reported_span, arrived_us)) return;
  arrival->presumed = arrival->follows_another;
  arrival->follows_another = false;
  EmitDelivery(dialed, arrived_us, event);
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
  struct Flow* flow = FlowFrom(sender, ends);
  if (!flow) return ReportRedirected(sender, &event);
  if (flow->serves && IsOnItsWay(flow->requests.last_us))
    ConfirmDelivery(flow, flow->requests.last_us, &event);
}
