// The analyzer's input: one host's complete records for one span, resolved against the catalog.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "engine/span/call_trace.h"
#include "engine/span/doubt.h"
#include "engine/span/lead.h"
#include "engine/span/message.h"
#include "engine/span/route.h"
#include "plumbing/base/address.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// A trial on a reply, which the client host's analyzer needs. The server's injector makes it, or the client's
// if the server has no agent. Either way the reply's Message::at is when it arrived, after any hold.
struct ReplyTrial {
  ServiceId service = kNoService;
  HostId server = kNoHost;
  Coin coin;
  uint32_t name = 0;  // of the reply: its Message::name at the client
};

// A request to one of the host's services that passed an injector with a rule for swaps. Most are only
// samples. For the others, a fair coin has put one hold on the request or on its answer.
struct Swap {
  static constexpr uint8_t kLastTurn = 3;  // which also stands for an unknown number

  ServiceId service = kNoService;
  HostId client = kNoHost;
  HostId holder = kNoHost;  // whose clock gives its times
  Offset at = 0;            // before any hold
  // How long before that its connection began, if it is the connection's first request, or else 0.
  uint32_t handshake_us = 0;
  uint16_t connection = 0;  // the client's port
  uint8_t turn = 0;         // how many requests its connection has had before, up to kLastTurn
  Coin coin;                // a mark holds the request; not flipped for a sample
  // Unless 0: this long after `at`, the answer began to miss its hold. Some got only `coin.held_us` of it.
  uint32_t unheld_after_us = 0;
};

// Traffic that carries no watermark, summed by peer and server port.
struct OtherTraffic {
  enum class Kind : uint8_t {
    kOpen,     // TCP connections that were open through all of the span
    kUdp,      // UDP flows that were active in it
    kOutside,  // new TCP connections whose client host or whose service is not catalogued
    kProbe,    // new ones from this host to a catalogued service, which carried no message or may be local
    kUnix,     // calls over a Unix socket, which are outbound
  };
  Kind kind = Kind::kOpen;
  bool inbound = false;
  ServiceId service = kNoService;
  HostId peer = kNoHost;
  Address peer_address;
  uint16_t server_port = 0;
  uint32_t count = 0;
  uint32_t owner = 0;  // of outgoing traffic: a place in HostSpan::owners
  Destination socket;  // the server's, as in usual_socket.h. Left empty, it is the service's main port
  std::string path;    // of a Unix socket, instead
  Doubt doubt = Doubt::kConfirmed;
  uint32_t silent = 0;  // of `count`: new connections that carried no message
  Lead lead = Lead::kUntimed;
  Margins margins;  // of `count`, where that is of requests
};

// One owner's writes to a Unix socket, with all of its server's.
struct UnixWrites {
  std::string path;
  uint32_t client = 0;  // a place in HostSpan::owners, like the next
  uint32_t server = 0;  // unknown if it wrote nothing
  uint32_t requests = 0;
  uint32_t replies = 0;
};

// A socket of the host's, such as one on a floating address, that the catalog lacks. A service answered other
// machines there.
struct UnlistedListener {
  ServiceId service = kNoService;
  Destination socket;

  friend auto operator<=>(const UnlistedListener&, const UnlistedListener&) = default;
};

// Who took requests at a port or a Unix socket of the host that is no service's.
struct UnlistedServer {
  uint32_t owner = 0;  // a place in HostSpan::owners
  uint16_t port = 0;
  bool udp = false;
  std::string path;

  friend auto operator<=>(const UnlistedServer&, const UnlistedServer&) = default;
};

// The smallest group of a host's programs whose calls can be told from the others'.
struct Owner {
  std::vector<ServiceId> services;  // in rising order; none for a job or another client that is no service
  // Its unit, container or program. It stays the same when the owner restarts, and tells apart the owners
  // that have no service.
  std::string name;
  std::vector<uint32_t> keys;  // by which its agent knows its parts, as RouteKeys::owner
  // Its threads were followed, so HostSpan::traces has its calls that were replied to before this.
  Offset followed_until = 0;
};

// As pb::IdentityDoubt.
struct IdentityDoubt {
  enum class Kind : uint8_t { kStranger, kUnnamed, kUnfound, kNeighbour };
  Kind kind = Kind::kStranger;
  ServiceId service = kNoService;
  std::string owner;

  friend auto operator<=>(const IdentityDoubt&, const IdentityDoubt&) = default;
};

// A host's first owner stands for "unknown": any program of the host. It has no services and no name.
inline constexpr uint32_t kUnknownOwner = 0;

// All requests into one of the host's services, or all calls from one of its owners to one service, with
// their replies. A call within the host is in one channel of each kind.
//
// With Sensor::kConnections, a connection's start stands for its request and its end for its reply, and both
// are named by ConnectionName().
struct Channel {
  struct Peer {
    HostId host = kNoHost;     // this host for a local call; kNoHost for all that the catalog doesn't place
    uint32_t requests = 0;     // in the whole span, recorded or not
    uint32_t extra_turns = 0;  // those of them that only open or close a connection, as a handshake's do
    uint32_t doubtful = 0;     // as in Margins, of the requests less the extra turns
    uint32_t pings = 0;        // messages that are neither listed nor among `requests`

    Margins margins() const { return {doubtful, extra_turns + pings}; }
  };
  // What one record adds to the table of seen calls.
  struct Use {
    Destination socket;  // as in usual_socket.h
    Doubt doubt = Doubt::kConfirmed;
    HostId peer = kNoHost;
    uint32_t requests = 0;  // without the extra turns
    // If the channel's owner is unknown: the pod that has the source address. The call is listed as its, and
    // tested as nobody's.
    uint32_t holder = kUnknownOwner;
    Lead lead = Lead::kUntimed;
    Margins margins;
    bool redirected = false;  // another socket of this host answered than the one that the clients dialed
  };
  bool inbound = false;
  ServiceId service = kNoService;
  uint32_t owner = kUnknownOwner;  // a place in HostSpan::owners: who serves it if inbound, or else who calls
  bool udp = false;                // all of its traffic is
  // Both lists of messages are complete before this, and have nothing later. Trials go on through the span.
  Offset recorded_until = kWholeSpan;
  std::vector<Peer> peers;
  std::vector<Use> uses;  // without any, the peers' requests are confirmed ones to the service's main port
  std::vector<Message> requests;  // by rising time, like the next two
  std::vector<Message> replies;
  // On the requests of an inbound channel. In 0.3.0's batches, also on the replies of an outbound one.
  std::vector<Trial> trials;
};

constexpr uint32_t ConnectionName(HostId server, uint16_t client_port) { return server << 16 | client_port; }

// The lists may be in any order.
struct HostSpan {
  HostId host = kNoHost;
  SpanId span = 0;
  Sensor sensor = Sensor::kConnections;
  std::vector<Owner> owners;      // the first is kUnknownOwner
  std::vector<Channel> channels;  // one for each direction, service and owner
  // Trials that servers made, in this span, on replies to this host. Leaving out all of one server's
  // (because its span is incomplete, say) costs power and biases nothing.
  std::vector<ReplyTrial> reply_trials;
  std::vector<Swap> swaps;  // the same holds for leaving out all of one holder's
  // The names of the replies on which this host's own injector made trials, whatever their coins.
  std::vector<uint32_t> tried_replies;
  std::vector<CallTrace> traces;  // of the processes that the agent followed in this span
  std::vector<OtherTraffic> other;
  std::vector<UnixWrites> unix_writes;
  std::map<ServiceId, uint32_t> refusals;  // the host's connections to each service that failed to open
  // Those whose owners are known, by service and place in `owners`.
  std::map<std::pair<ServiceId, uint32_t>, uint32_t> owned_refusals;
  std::vector<ServiceId> services;  // that the catalog has on the host
  std::set<ServiceId> unvouched;    // of those and of the services that refused, as by Catalog::WhyUnvouched
  std::set<IdentityDoubt> doubts;
  bool old_agent = false;  // as in Batch
  bool sees_unix = false;  // `other` has the calls over Unix sockets
  std::set<UnlistedListener> unlisted_listeners;
  std::set<UnlistedServer> unlisted_servers;
  // The services elsewhere that it called from addresses that the catalog lacks, with those addresses.
  std::set<std::pair<ServiceId, Address>> unlisted_sources;
  std::string notes;               // a serialized pb::AgentNotes, from its agent
  std::vector<KeyedRoute> routes;  // of all its agent's records of messages
};

}  // namespace ripplemap
