// What the BPF programs and the agent's process both see: map keys and values, and events.
#pragma once

#include <stdint.h>

#include "engine/budget/trial.h"

enum {
  // Raise when `budgets`, `requests` or `line_state` change: a new agent takes them over from the last.
  kStateLayout = 1,

  kMaxPorts = 4096,
  kMaxReplyRules = 16384,
  kMaxLocalAddresses = 4096,
  kMaxInterfaces = 1024,
  kMaxPendingRequests = 32768,
  kMaxUdpFlows = 8192,
  kMaxLongOpenings = 4096,
  // Real-time tasks can keep the process off its CPU for a second. This lasts about two, at 40,000 IPv4
  // connections a second.
  kEventRingBytes = 8 << 20,

  kLoopbackIndex = 1,  // in every network namespace

  // The delay line's HTB classes: one for each lane's start holds, one for its reply holds, one for probes.
  kLineHandle = 0x10000,
  kFirstStartClass = kLineHandle + 1,
  kFirstReplyClass = kFirstStartClass + kLaneCount,
  kProbeClass = kFirstReplyClass + kLaneCount,
  // The line charges a whole hold for a frame that is shorter than any TCP packet, and nothing for others.
  kPrimerBytes = 52,
  kShortestPacketBytes = 54,
};

// In network order. IPv4 addresses are IPv4-mapped.
struct WireAddress {
  uint32_t words[4];
};

struct Tuple {
  struct WireAddress client;
  struct WireAddress server;
  uint16_t client_port;
  uint16_t server_port;
};

enum EventKind {
  kEventStart,      // a SYN. detail: its sequence number
  kEventEnd,        // a FIN or an RST. The tuple's "client" is its sender, whichever end that is
  kEventReply,      // a trial on a first reply. detail: time_ns of the connection's start
  kEventUdp,        // a flow's first datagram in a span
  kEventRelease,    // a held request has left the line. detail: how long it was held, in ns
  kEventProbe,      // the same for a probe
  kEventHandshake,  // the ACK that ends an inbound connection's handshake
};

enum Side { kSideOutbound, kSideInbound, kSideLocal };

struct Event {
  uint64_t time_ns;  // CLOCK_MONOTONIC, before any hold
  uint64_t detail;
  struct Tuple tuple;
  uint16_t odds;     // 0 if there was no trial
  uint16_t hold_us;  // expected, for a trial; asked for, for a release
  uint8_t kind;
  uint8_t side;
  uint8_t marked;
};

// An Event as the ring carries it: cut off before `detail` if it is an IPv4 connection's end, and before
// the prefixes if it is any other IPv4 event.
struct RingEvent {
  uint64_t time_ns;
  uint32_t client_suffix;
  uint32_t server_suffix;
  uint16_t client_port;
  uint16_t server_port;
  uint8_t kind;
  uint8_t side;
  uint8_t marked;
  uint64_t detail;
  uint16_t odds;
  uint16_t hold_us;
  uint32_t client_prefix[3];
  uint32_t server_prefix[3];
};

struct HoldLength {
  uint16_t nominal_us;
  uint16_t expected_us;  // nominal plus the typical lateness
};

// Written by the process while the programs run.
struct Control {
  uint64_t lease_until_us;
  uint64_t wall_offset_us;  // the injector's clock minus CLOCK_MONOTONIC
  struct HoldLength start_hold;
  struct HoldLength reply_hold;
};

struct Counters {
  uint64_t dropped_events;
  uint64_t failed_holds;  // marks that the line would not take; their packets went on at once
  uint64_t outcomes[kTrialOutcomeCount];
};

// One for each port that has ever been in a plan.
struct Instance {
  struct Budget budget;
  uint64_t requests;
  uint64_t trials;
  uint64_t holds;
};

struct ReplyRuleKey {
  struct WireAddress client;
  uint32_t server_port;
};

// Replies of one instance whose first packets are about as long.
struct OpeningKey {
  uint16_t server_port;
  uint16_t size_class;
};

enum RequestState {
  kRequestAwaitingReply,
  kRequestSettled,  // its start was held, or its reply has gone by
  kRequestReplyHeld,
  kRequestReplying,  // its reply has begun, and was not held
};

// The first packet of a reply.
struct ReplyOpening {
  uint32_t sequence;
  uint16_t ip_bytes;
  uint16_t after_ms;  // since the connection's start
};

// A connection to an instance, from its first SYN until it ends.
struct Request {
  uint64_t start_ns;
  union {
    uint64_t held_at_us;          // for kRequestReplyHeld
    struct ReplyOpening opening;  // for kRequestReplying
  };
  uint32_t sequence;  // of its SYN
  uint16_t state;
  uint16_t lane;
};

// How the packets in a lane get back to where they were taken from.
struct LaneRoute {
  uint64_t primed_ns;
  uint32_t ifindex;
  uint32_t priority;
  uint16_t nominal_us;
  uint8_t ingress;
};

struct LineLanes {
  uint64_t layout;  // kStateLayout
  struct Injector injector;
  struct LaneRoute routes[kLaneCount];
};
