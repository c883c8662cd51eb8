// What the BPF programs and the agent's process both see: map keys and values, and events.
#pragma once

#include <stdint.h>

#include "engine/budget/calls.h"

enum {
  // Raise when `instances`, `credits` or `line_state` change: a new agent takes them over from the
  // last.
  kStateLayout = 9,

  kMaxInstances = 4096,
  kMaxListeners = 16384,
  kMaxRules = 65536,
  kMaxSparedClients = 16384,
  kMaxPodNetworks = 16384,
  kMaxOwnClients = 65536,
  kMaxCredits = 16384,
  kMaxLocalAddresses = 65536,
  kMaxOtherAddresses = 4096,
  kMaxContainerClients = 4096,
  kMaxServingProcesses = 4096,
  kMaxExemptSources = 256,
  kMaxInterfaces = 1024,
  kMaxFlows = 65536,
  kMaxLongOpenings = 4096,

  // The CPUs share these slots for events, in up to this many rings.
  kEventSlots = 1 << 18,
  kMaxEventRings = 4,
  // The kernel clears a new map without a pause, so the two largest are made of up to this many.
  kMapPieces = 8,
  kEventsInPiece = kEventSlots / kMapPieces,

  // In the records, a new connection's first few turns are one request while they are this prompt.
  kOpeningTurns = 12,
  kOpeningPromptUs = 50000,

  kHandshakeStepUs = 8,

  kBulkBytes = 8192,
  kFlowControlBytes = 64,
  // Messages that go one way for this long are requests, or pushes, in their own right.
  kStreamUs = 5000000,
  // A server that has been asked may be streaming its answer, so it gets this long.
  kLongestAnswerUs = 600000000,

  // Only a datagram that follows this much silence is surely no reply. A connection tracker starts a new flow
  // too.
  kUdpFlowUs = 120000000,

  kLoopbackIndex = 1,  // in every network namespace

  // The delay line has a device for each lane, and one more for probes.
  kProbeLane = kLaneCount,
  kProbeUs = kLongestHoldUs,
  kOverdueUs = 500,   // after which another CPU may end a hold
  kLanePackets = 16,  // that a device's queue takes; one more pushes out the first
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
  kEventStart,        // a SYN. name: its sequence number
  kEventEstablished,  // the end of a handshake, at either end
  kEventEnd,          // a FIN or an RST. The tuple's "client" is its sender, whichever end that is
  kEventRequest,      // detail: the caller's owner ID, if the call is from this host
  kEventReply,        // the same
  kEventUdp,          // a flow's first datagram in a span, where messages are not recorded
  kEventRelease,      // a held packet has left the line. time_ns: its trial's; detail: microseconds held
  kEventProbe,        // the same for a probe
  kEventDelivered,    // in this span, a datagram of the flow has passed the host's firewall
  kEventLateAnswer,  // a part of an answer has missed its swap's hold. detail: by up to how many microseconds
  kEventFailure,     // a socket has given up connecting. name: as for its SYN; detail: its owner ID
};

RIPPLE_INLINE bool HasTuple(uint32_t kind) { return kind != kEventRelease && kind != kEventProbe; }

// Which end of the connection this host is. Messages are reported once for each end, so never as kSideLocal.
enum Side { kSideOutbound, kSideInbound, kSideLocal };

struct Event {
  uint64_t time_ns;  // CLOCK_MONOTONIC, before any hold
  struct Tuple tuple;
  uint32_t name;
  uint32_t detail;
  uint16_t odds;  // 0 if there was no trial
  union {
    uint16_t hold_us;
    // Of a request at its client, which has no trial: from `time_ns` until it left, in kHandshakeStepUs.
    uint16_t handshake_steps;
  };
  uint8_t kind;
  uint8_t side;
  uint8_t marked : 1;
  uint8_t opens : 1;       // a request: it is the first message of its TCP connection
  uint8_t ping : 1;        // a request: it is most likely an HTTP/2 ping, and is only counted
  uint8_t ends_round : 1;  // a reply: it is the first after a message that surely began a request
  uint8_t redirected : 1;  // as in Flow
  uint8_t udp : 1;
  uint8_t before_nat : 1;   // its packet had the host's NAT rules still to pass
  uint8_t extra_turn : 1;   // see IsExtraTurn and MayBeServersGoodbye
  uint8_t doubted : 1;      // its UDP flow may run the other way
  uint8_t fresh_doubt : 1;  // as in Flow
  uint8_t undone : 1;       // it takes back the same event, whose datagram the firewall then dropped
  uint8_t alert : 1;        // it has the length of a TLS alert
  uint8_t swap : 1;         // a request that a rule for swaps has drawn, or the answer that got its hold
  uint8_t on_answer : 1;    // such a request is marked, and its answer is owed the hold
  uint8_t swap_turn : 2;    // as in Swap
  uint32_t turn;  // 1 + its position in its ring. It is written last, and shows that the rest is there
};

// The two positions are on cache lines of their own, since each has its own writer.
struct RingCursors {
  uint64_t written __attribute__((aligned(64)));
  uint64_t read __attribute__((aligned(64)));
};

// Written by the process while the programs run.
struct Control {
  uint64_t lease_until_us;
  int64_t attached_us;       // since when every hook has watched. It lies ahead until then
  uint64_t wall_offset_us;   // the injector's clock minus CLOCK_MONOTONIC
  uint64_t untold_since_us;  // as in HostPlan, like the next, but by CLOCK_MONOTONIC, and UINT64_MAX for none
  uint64_t unheard_since_us;
  uint64_t vouched_hash;  // of the list in `vouched_clients`, which is long and seldom changes
  uint32_t has_exempt_hosts;
  uint32_t is_exempt;
  uint32_t holds_calls;      // some plan has had listeners that are other hosts'
  uint32_t longest_hold_us;  // as in Injector, like the next
  uint32_t room_us;
  uint32_t spare_share;  // as in HoldGovernor::Verdict, in 1/65536
  uint32_t has_containers;
  uint32_t has_masters;  // some interface is the port of a bridge, a switch, a VRF or the like
  uint32_t spares_loopback;
  uint32_t rules_version;  // flows look up their instance and rules again when it changes
};

struct Counters {
  uint64_t dropped_events;
  uint64_t translations;  // that have been stored
  uint64_t failed_holds;  // marks that the line would not take; their packets went on at once
  uint64_t cut_holds;     // those that ended early, for a follower that the budget did not cover
  uint64_t outcomes[kTrialOutcomeCount];
};

struct Listener {
  struct WireAddress address;  // all zero for every address
  uint16_t port;
  uint16_t udp;
};

// Added to Listener::udp for the socket of an instance with no agent, which this host calls.
enum { kCalledSocket = 2 };

// One for each instance that has been in a plan lately. Its key is a number above 0.
struct InstanceState {
  struct Listener name;  // one of its listeners, by which the next agent knows it
  uint64_t draws;
  uint64_t requests;
  uint64_t trials;
  uint64_t holds;
  struct Account account;
};

// The value of the map `instances`. The kernel hides the lock from the process.
struct Instance {
#ifdef __bpf__
  struct bpf_spin_lock lock;
#else
  uint32_t lock;
#endif
  struct InstanceState state;
};

// What the plan says of an instance, besides its rules.
struct Terms {
  uint32_t longest_request_us;
  uint16_t some_clients_are_own;  // or unsure; the map `own_clients` has them
  uint16_t all_clients_are_own;
  uint16_t all_clients_are_unsure;
  uint16_t is_pod;
  uint16_t is_leased;     // so its listeners are just as it has bound them
  uint16_t portless_ppm;  // of calls: the budget of a caller that has no port, as in unix_requests.h
  uint32_t named_by;      // a ProgramNaming
};

// How the catalog names an instance's program. See named_workers.h.
enum ProgramNaming { kNotNamed, kNamedByCommand, kNamedByGroup };

// As the kernel keeps a process's name: cut short, and filled with zeros.
struct ProcessName {
  char text[16];
};

struct CreditKey {
  struct WireAddress client;
  uint32_t instance;
};

// A burst on one connection counts as one request, though each of its messages may be a call. So a client has
// a credit in each unit, by the same rules.
struct Balance {
  int32_t credit;
  int32_t message_credit;
};

struct RuleKey {
  struct WireAddress client;  // all zero for requests. For this host's calls, the first word is Flow::caller
  uint32_t instance;
  uint32_t kind;  // a TrialKind
};

// Replies from one port whose first packets are about as long.
struct OpeningKey {
  uint16_t server_port;
  uint16_t size_class;
};

// One direction of a flow.
struct Stream {
  uint64_t last_us;      // of its latest payload; 0 if there was none
  uint64_t turn_us;      // of its latest turn
  uint32_t next;         // the sequence number after the latest payload
  uint32_t ack;          // that came with it
  uint32_t bytes;        // of its latest message, so far
  uint16_t first_bytes;  // of its first packet
  uint8_t ends_write;    // the latest payload had the PSH flag
  uint8_t pings : 7;     // payloads in a row that were taken for HTTP/2 pings
  uint8_t varies : 1;    // some payload could not have been one
};

// See labels.h.
struct Round {
  uint8_t asked;    // the client's messages
  uint8_t answers;  // the server's since then
  uint8_t split;    // up for each earlier round of two messages and one answer, and down for any other
  bool sure;        // a message that surely began a request has had none of the server's since
};

enum FlowPhase { kFlowSynSeen, kFlowSynAnswered, kFlowEstablished };

// One end of a TCP connection, or of an exchange of datagrams.
struct Flow {
  struct Stream requests;
  struct Stream replies;
  uint64_t start_ns;    // of its SYN; 0 if that was not seen
  uint64_t since_us;    // when it was established
  uint64_t held_at_us;  // when the lane of its latest hold was claimed
  uint64_t noted_us;    // see NoteSender()
  uint64_t task;        // the kernel's address of `process`
  uint64_t heads;       // see open_requests.h, like the next
  uint64_t heads_since_us;
  uint32_t identity;       // its SYN's sequence number, or its UDP socket's cookie
  uint32_t reported_span;  // the low bits of the last in which its datagrams were said to arrive
  uint32_t round_trip_us;
  uint32_t owner;
  uint32_t process;  // the ID of the one that the owner was learned from
  uint32_t parent;   // of that process
  uint32_t rules_version;
  uint32_t instance;  // whose account it uses; 0 if it neither earns nor is held
  uint32_t caller;    // of a call: the instance for which its process answers, or 0
  uint32_t longest_request_us;
  uint32_t request_share;
  uint32_t reply_share;
  uint32_t deferred_messages;  // earned, and not yet in the account, like the next
  uint32_t deferred_bytes;
  uint32_t settled_us;  // the low bits of the time at which the flow last went to the account
  struct Connection connection;
  uint32_t goodbye_us;   // see swaps.h
  uint32_t held_period;  // see nested_holds.h; 0 unless a held request is unanswered
  struct Round round;
  struct Ticket ticket;   // of its open request, as in calls.h
  uint16_t ticket_from;   // one more than the number of the Nest that gave that, or 0 if it has none
  uint16_t arrivals;      // of a call: its caller's Nest::arrivals as it left
  uint16_t paid_joiners;  // of a call that a swap delays: one more than its caller has paid for. Else 0
  uint16_t owed_us;       // the hold that a swap has put off until the answer
  uint8_t lane;           // of its latest hold
  uint8_t spared;
  uint8_t client_kind;    // see new_clients.h, like the next
  uint8_t greeting;       // 0 unless its client must be known for a while
  uint8_t size_class;     // of its latest request
  uint8_t open_messages;  // of the client's, since the server's latest
  uint8_t overlap;        // above 0 if the client has lately sent a message while its last was unanswered
  uint8_t busy;           // how many of the client's messages in a row have come close together
  uint8_t serves;
  uint8_t doubted;             // `serves` is a guess
  uint8_t to_remember : 1;     // `serves` is not yet in the map `udp_roles`
  uint8_t on_trust : 1;        // `serves` is a guess, which comes into doubt if the flow lasts
  uint8_t connected : 1;       // its UDP socket here is connected, and on a chosen port
  uint8_t plan_decides : 1;    // it serves after all if the plan has this end's socket
  uint8_t open_to_all : 1;     // its UDP socket here has a chosen port, and takes datagrams from anyone
  uint8_t may_be_replies : 1;  // until it is answered; it earns nothing, and is not held
  uint8_t answers_other : 1;   // it began with what was taken for a reply to another flow's request
  uint8_t fresh_doubt : 1;     // it is in doubt by how it began, and not for want of having seen that
  uint8_t by_ports : 1;        // it may be older than the programs, and only its ports say that it serves
  uint8_t client_is_here : 1;
  uint8_t opening : 1;            // its first request is the latest to have counted
  uint8_t was_held : 1;           // its latest request may have been, so its reply must not be
  uint8_t had_full_datagram : 1;  // in reply to its latest request
  uint8_t from_old_pod : 1;       // see new_clients.h
  uint8_t unsure : 1;             // as in OwnClients of plan.proto
  uint8_t swaps : 1;              // its rule for requests does
  uint8_t forked : 1;             // its process still runs its parent's program
  uint8_t asked_bytes;            // of its latest request, up to 255
  uint8_t next_turn;              // as in Swap, of its next request; 0 until one has been counted
  uint8_t answer_stage;           // see swaps.h; 0 unless a swap has fallen to its latest answer
  uint8_t phase;
  uint8_t fins;              // a bit for each end that has sent one
  uint8_t http2 : 1;         // it has been seen to exchange pings
  uint8_t has_no_pings : 1;  // its messages of their lengths have been shown to be real
  uint8_t client_sent_last : 1;
  uint8_t ping_answered : 1;  // the last exchange may be a client's ping and its answer
  uint8_t redirected : 1;     // another socket answers than the one that was dialed
  uint8_t from_exempt : 1;    // see relayed_calls.h, like the next
  uint8_t may_be_relayed : 1;
  uint8_t past_first_request : 1;  // see open_requests.h, like the next two
  uint8_t has_overlapped : 1;
  uint8_t answer_goes_on : 1;
  uint8_t asked_ping;     // the length of the answer to a ping in the client's latest payload, or 0
  uint8_t server_pinged;  // the same for the server, since the client's latest payload
  uint8_t ping_bytes;     // of a ping alone, once it is `http2`
  uint8_t answered;       // a reply has followed a request
  uint8_t owner_tries;
  uint8_t extra_turns;  // how many more of the client's messages may belong to its first request
  uint8_t holding;      // the Holding that later packets must queue behind
};

enum Holding { kHoldingNothing, kHoldingRequest, kHoldingReply };

RIPPLE_INLINE uint64_t MixIn(uint64_t hash, uint64_t word) {
  hash = (hash ^ word) * 0x9e3779b97f4a7c15;
  return hash ^ hash >> 32;
}

RIPPLE_INLINE uint64_t HashEnd(uint64_t seed, const struct WireAddress* address, uint16_t port) {
  seed = MixIn(seed, (uint64_t)address->words[0] << 32 | address->words[1]);
  seed = MixIn(seed, (uint64_t)address->words[2] << 32 | address->words[3]);
  return MixIn(seed, port);
}

// The key of the map `flows`, from the hashes of the two ends. Eight bytes are quicker to look up than 37.
RIPPLE_INLINE uint64_t FlowKey(uint64_t local_end, uint64_t remote_end, bool udp) {
  return MixIn(local_end, udp) + remote_end;
}

RIPPLE_INLINE uint32_t PieceOfFlow(uint64_t key, uint32_t pieces) { return (uint32_t)key & (pieces - 1); }

// How the packets in a lane get back to where they were taken from.
struct LaneRoute {
  uint64_t primed_ns;
  uint64_t exit_us;  // when the held packet left the line; 0 until then
  int64_t queued;    // packets in the device's queue, not counting primers
  uint32_t ifindex;
  uint32_t budget_ppm;  // of the rule that made the hold
  uint16_t hold_us;
  uint8_t ingress;
  uint8_t leaving;
  uint8_t open;  // a primer has come through the lane
  uint8_t back;  // and so has the held packet
};

struct HoldNotice {
  uint64_t due_us;
  uint64_t cpu;  // that runs the hold's timer
};

// When the packets of a lane's latest hold went in. They come back in the same order.
struct LaneWaits {
  uint64_t entered_us[2 * kLanePackets];  // 0 once it is back
  uint64_t entries;
  uint64_t returns;
  uint64_t overran;  // the hold has been counted
};

struct LineState {
  uint64_t layout;  // kStateLayout
  uint64_t overruns;
  struct Injector injector;
  struct LaneRoute routes[kLaneCount];
  struct LaneWaits waits[kLaneCount];
};
