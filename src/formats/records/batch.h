// What agents and flow exporters report, before it is resolved against the catalog.
#pragma once

#include <compare>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "engine/span/host_span.h"
#include "plumbing/base/address.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// Which end of the connection the reporting host is. kLocal stands for both ends in one record.
enum class Direction : uint8_t { kOutbound, kInbound, kLocal };

enum class StartKind : uint8_t {
  kConnection,
  // A start trial alone, from an agent that only injects. It is joined to an exporter's record of the same
  // connection by addresses, ports and start.
  kTrialOnly,
  // A request on a connection that was already open. Only the first format has these, and they are not
  // analysed.
  kPooledRequest,
  // A client gave up connecting, at `start`. This is no connection of its own: an earlier span has that as
  // opening, or its SYN never left the host.
  kFailure,
};

// The two ends of a connection, oriented: the client opened it.
struct Endpoints {
  Address client;
  Address server;
  uint16_t client_port = 0;
  uint16_t server_port = 0;

  friend auto operator<=>(const Endpoints&, const Endpoints&) = default;
};

// Two exported records with the same ends, whose starts are this close, are of one connection.
inline constexpr Micros kSameStart = 500 * kMillisecond;

// One TCP connection, as one end saw it.
struct FlowRecord {
  static constexpr uint32_t kStillOpen = std::numeric_limits<uint32_t>::max();

  Endpoints ends;
  Micros start = 0;          // first packet, before any hold, by the host's record clock
  uint32_t duration_us = 0;  // kStillOpen if it had not ended when the span was sealed
  Direction direction = Direction::kOutbound;
  StartKind kind = StartKind::kConnection;
  Coin coin;             // the trial on its start, if there was one
  bool refused = false;  // its handshake was seen to fail, or never to finish
};

// Flows without trials that differ only in their starts, for a source that has them grouped already.
struct FlowChannel {
  struct Start {
    Micros time = 0;
    uint32_t duration_us = 0;
    uint16_t client_port = 0;
  };
  Address client;
  Address server;
  uint16_t server_port = 0;
  Direction direction = Direction::kOutbound;
  std::span<const Start> starts;  // in order of time, and at least one
};

// A trial on a reply that was leaving this host. It belongs to the span in which the reply was ready, and
// `start` is that time. With Sensor::kConnections it is on a connection's first reply, and in the span of its
// start.
struct ReplyRecord {
  Endpoints ends;
  Micros start = 0;             // of the connection
  uint32_t reply_after_us = 0;  // from `start` until the reply was ready to leave, before any hold
  Coin coin;
  uint32_t name = 0;  // of the reply's Message. Unused with Sensor::kConnections
  // The record is a Swap instead, which the server's analyzer reads. `reply_after_us` is then its
  // `handshake_us`, and `name` is as in swap_name.h.
  bool swap = false;
};

// A socket that takes requests, with the address that its clients' packets name on this host.
using ListenerRecord = Destination;

// One end of the calls at a Unix socket.
struct UnixEnd {
  uint32_t socket = 0;  // the same at both ends, within one piece
  bool serves = false;
  uint32_t messages = 0;  // that this end sent
  std::string path;

  friend auto operator<=>(const UnixEnd&, const UnixEnd&) = default;
};

// One of a host's owners, as its agent found it. The catalog says which services that makes it.
// One with no name, whose listeners have port 0, lists the addresses that were called here but are not the
// host's.
struct OwnerRecord {
  std::string unit;       // its systemd unit, if it has one
  std::string container;  // its container's name or ID, if it is one
  std::string command;    // its main program's name
  std::vector<ListenerRecord> listeners;
  // Those of them that it has not bound. Traffic has shown a redirect or a shared address to lead to it.
  std::vector<ListenerRecord> learned;
  std::vector<ListenerRecord> taken;  // listed sockets that it has, and that were another workload's
  std::vector<UnixEnd> unix_ends;
  // These two are set only on an owner with no name, and tell of the host.
  bool sees_unix = false;
  bool has_unwatched_guests = false;
  std::string pod;  // the UID of its Kubernetes pod

  friend auto operator<=>(const OwnerRecord&, const OwnerRecord&) = default;
};

// Messages between two addresses, on completed TCP connections or on UDP. A call within the host has a record
// of each direction. One channel may be cut into several records, in one batch or several.
struct ChannelRecord {
  Address client;
  Address server;
  uint16_t server_port = 0;
  bool inbound = false;
  bool udp = false;
  uint32_t owner = 0;          // 1 + a place in the same batch's `owners`, or 0 if it is unknown
  uint32_t request_count = 0;  // those listed, and those left out after `recorded_until`
  uint32_t extra_turns = 0;    // these three are as in Channel::Peer
  uint32_t doubtful = 0;
  uint32_t pings = 0;
  bool redirected = false;  // as in Channel::Use
  Offset recorded_until = kWholeSpan;
  std::vector<Message> requests;  // by rising time, like the next two
  std::vector<Message> replies;
  std::vector<Trial> trials;  // as in Channel
};

// An owner whose threads the agent followed from the start of the span.
struct FollowedRecord {
  uint32_t owner = 0;  // as in ChannelRecord
  Offset until = 0;    // as Owner::followed_until

  friend auto operator<=>(const FollowedRecord&, const FollowedRecord&) = default;
};

// Tells one of an exported count's connections from the others, since several pieces may have it.
struct CountedConnection {
  static constexpr int16_t kNoStart = std::numeric_limits<int16_t>::min();

  uint16_t client_port = 0;
  int16_t start_ms = kNoStart;  // from the span's start

  friend auto operator<=>(const CountedConnection&, const CountedConnection&) = default;
};

// TCP connections that were open through all of the span, or UDP flows that were active in it.
struct CensusRecord {
  Address client;
  Address server;
  uint16_t server_port = 0;
  Direction direction = Direction::kOutbound;
  bool udp = false;
  uint32_t count = 0;
  uint32_t owner = 0;     // of the client, as in ChannelRecord
  bool answered = false;  // an exporter saw both ends of a UDP flow send
  // kDirection if the other way is recorded too, or kHandshake if the connections may have been refused.
  Doubt doubt = Doubt::kConfirmed;
  // All `count` of them, or none: if it is an agent's, from 0.4.0, or of over kMaxCountedConnections.
  std::vector<CountedConnection> connections;

  bool IsGroupRequest() const { return udp && direction == Direction::kInbound && server.IsGroup(); }
  friend auto operator<=>(const CensusRecord&, const CensusRecord&) = default;
};

enum class Source : uint8_t {
  kAgent,     // flows and trials
  kInjector,  // trials only
  kExporter,  // flows only
};

// Ends a piece. It rides on the piece's last batch, so it lists batches 0 to that batch's index.
struct Seal {
  uint32_t dropped = 0;  // records of the span that were lost before they got into a batch
  bool gap = false;      // the source did not watch the whole span, or can't count what it lost

  bool lossy() const { return dropped != 0 || gap; }
};

// A piece is all that one boot of one source reports about one host in one span.
struct PieceId {
  SpanId span = 0;
  std::string host;   // its name in the catalog and in the agent's certificate
  uint64_t boot = 0;  // random, drawn each time the source starts

  friend auto operator<=>(const PieceId&, const PieceId&) = default;
};

// 0.2.0 wrote kRmb1. Its trials followed other rules, so they can be listed but are never analysed.
enum class BatchFormat : uint8_t { kRmb1, kRmb2 };

// A source never uses one (piece, index) for two different batches.
struct BatchHeader {
  PieceId piece;
  uint32_t index = 0;  // counts from 0 within the piece
  Source source = Source::kAgent;
  std::optional<Seal> seal;
  Sensor sensor = Sensor::kConnections;
  // The record clock's reading at the start of the span, less SpanStart(). It turns a flow's start into an
  // Offset.
  Micros clock_error = 0;
  BatchFormat format = BatchFormat::kRmb2;  // in which it was read; only the newest is written
};

// The lists may be in any order, and the codec doesn't keep it.
struct Batch {
  BatchHeader header;
  std::vector<FlowRecord> flows;
  std::vector<ReplyRecord> replies;
  std::vector<CensusRecord> census;
  std::vector<OwnerRecord> owners;  // keeps its order
  std::vector<ChannelRecord> channels;
  std::vector<CallTrace> traces;
  std::vector<FollowedRecord> followed;
  // Completed connections, counted and not listed. DecodeForAnalysis may fill this instead of `flows`.
  std::vector<CensusRecord> counted_flows;
  std::vector<CensusRecord> counted_refusals;  // likewise
  std::string notes;  // a serialized pb::AgentNotes. Those of a piece's batches are read end to end
  // Set in reading a batch of an agent from 0.4.0 or earlier. Such a one marks no requests, and records no
  // connection as failed unless it is reset.
  bool old_agent = false;
};

inline constexpr SpanId kMaxSpan = SpanId{1} << 40;
inline constexpr size_t kMaxHostNameBytes = 253;
inline constexpr uint32_t kMaxPieceBatches = 4096;
// PieceWriter keeps to all of these.
inline constexpr size_t kMaxBatchBytes = 2 << 20;
inline constexpr size_t kMaxBatchRecords =
    16384;  // flows, reply trials, census, owners and channels together
inline constexpr size_t kMaxBatchMessages = 131072;  // the channels' requests, replies and trials together
inline constexpr size_t kMaxCountedConnections = 500'000;  // that one record tells apart
inline constexpr size_t kMaxOwnerNameBytes = 255;
inline constexpr size_t kMaxOwnerListeners = 16384;

}  // namespace ripplemap
