// Requests and replies as a host records them, and the trials that injectors make on them.
#pragma once

#include <cstdint>
#include <limits>

#include "plumbing/base/time.h"

namespace ripplemap {

// What a host's records tell. Each level includes the one before it.
enum class Sensor : uint8_t {
  kConnections,  // each connection's start and end
  kRequests,     // each request and reply, on any connection
  kOwners,       // which process, cgroup or container made each call
};

// Microseconds by the host's record clock, from that clock's reading at the start of the span.
using Offset = int32_t;

// In a batch from 0.5.0 or earlier, these odds mark a request that was held with all others of a 20 ms slot.
// That was no trial of its own.
inline constexpr uint16_t kOddsOfPulse = UINT16_MAX;

// A swap's coin is fair.
inline constexpr uint16_t kOddsOfSwap = 1 << 15;

// One flip of an injector's coin.
struct Coin {
  uint16_t odds = 0;     // chance of a mark, in 1/65536; 0 means that there was no trial
  uint16_t hold_us = 0;  // how long a mark would hold, drawn before the flip; set for shams too
  bool marked = false;
  uint16_t held_us = 0;  // how long the message really waited, as the kernel timed it; 0 for a sham

  bool flipped() const { return odds != 0; }
};

// What its agent makes of a client's message. roles/agent/kernel/bpf/labels.h has the rules.
enum class TurnKind : uint8_t {
  kRequest,
  kExtra,    // it most likely belongs to the request before it, as after a handshake
  kGoodbye,  // the same, and it has the length of a TLS alert
  kOpening,  // a request that is the first message of its TCP connection
};

// Packets don't show which messages are requests, so a count of requests is a best guess with these two
// margins. The true count is at least the guess less `doubtful`, and at most the guess plus `others`.
struct Margins {
  uint32_t doubtful = 0;
  uint32_t others = 0;  // the clients' messages that the guess leaves out

  Margins& operator+=(const Margins& more) {
    doubtful += more.doubtful;
    others += more.others;
    return *this;
  }
};

// The start of a request (client to server) or of a reply (server to client): the first bytes after a turn of
// direction, or after a silence. Handshakes, greetings and pushed messages look the same.
struct Message {
  // When it passed this host, before any hold here. At the client, a connection's first request has the time
  // of the SYN if it left as soon as the TCP handshake was over.
  Offset at = 0;
  // The same at both ends, whatever translates addresses between them, and rarely shared with another message
  // of the span. For TCP it comes from the sequence number of the first byte.
  uint32_t name = 0;
  uint16_t connection = 0;         // the client's port, as this host sees it
  uint16_t peer = 0;               // the other end's place in Channel::peers; 0 in a batch
  uint32_t handshake_us : 23 = 0;  // of a request at its client: from `at` until it left
  // A detector sets this on a reply of its host's that is not shown to be an answer. It is never stored.
  bool unshown : 1 = false;
  TurnKind turn : 8 = TurnKind::kRequest;  // of a request
};

// At the server, a reply that nobody asked for, or that only closes its connection, has this for a name. Its
// client may have had the whole answer already. At the client, only one with the length of a TLS alert has
// it.
inline constexpr uint32_t kNameOfGoodbye = UINT32_MAX;

// A trial that this host's injector made on a message that was coming in.
struct Trial {
  Offset at = 0;      // of the message
  uint32_t name = 0;  // of the message
  Coin coin;
};

inline constexpr Offset kWholeSpan = kSpanLength;

// HostPlan.channel_limit, in the engine's plans.
inline constexpr uint32_t kChannelLimit = 2000;

// A busy channel's messages are recorded only for the first part of each span. This gives that part's end
// from the channel's requests in the span before, so it is fixed before any coin of this one. A `limit` of 0
// keeps all.
constexpr Offset RecordedUntil(uint64_t earlier_requests, uint32_t limit) {
  if (limit == 0 || earlier_requests <= limit) return kWholeSpan;
  return static_cast<Offset>(kSpanLength * limit / static_cast<int64_t>(earlier_requests));
}

}  // namespace ripplemap
