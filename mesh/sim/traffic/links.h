// Who can talk to whom, and under which owner, channel and peer each host reports it.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/span/host_span.h"
#include "mesh/model/mesh.h"
#include "mesh/sim/traffic/partition.h"
#include "mesh/sim/traffic/program.h"

namespace ripplemesh::sim {

using LinkId = uint32_t;
using ChannelId = uint32_t;

// Calls draw their ports from Linux's ephemeral ones. Multiplexed connections have those above.
inline constexpr uint32_t kFirstPort = 32768;
inline constexpr uint32_t kFirstSharedPort = 61000;
// On one connection, bytes that follow others in the same direction this soon start no new message.
inline constexpr ripplemap::Micros kSilenceUs = 100;

// The three places where a call's messages meet an injector, in the order of TrialKind.
enum Stop : uint8_t { kRequestIn, kReplyOut, kStopCount };

// From one process to one instance. All that a call needs to know of its way is in this one cache line.
struct alignas(64) Link {
  struct End {
    ripplemap::HostId host = 0;
    ChannelId channel = 0;
    ripplemap::Offset recorded_until = ripplemap::kWholeSpan;  // in the present span; Meter sets it
    uint16_t peer = 0;
    uint16_t region = 0;
  };
  End client;
  End server;
  Nanos one_way = 0;
  std::array<uint32_t, kStopCount> shares{};  // of the rules in force; Injectors sets them
  ProcessId instance = 0;
  uint16_t shared_port = 0;  // Meter sets these two, once the link has had a call.
  uint16_t earning = 0;      // the chance that a pooled call counts as a request, in 1/65536
  uint8_t pool = 1;          // how many connections its pooled calls share
  uint8_t handshake_turns = 0;
  uint8_t size_class = 0;             // of its requests, as in Load
  bool client_sees_messages = false;  // or else only connections
  bool server_sees_messages = false;
  bool server_is_exported = false;  // its injector sees messages, and its records have only connections
  bool limited_workers = false;
  bool to_stand_in = false;  // see portion.h

  // A pool's growth shows only to a host that sees nothing else. Other pools are open from the start.
  bool follows_pool() const { return !client_sees_messages || !server_records_messages(); }
  bool server_records_messages() const { return server_sees_messages && !server_is_exported; }
};

// The links among which a route's calls choose, and the instances that they lead to, in the same order.
struct Choice {
  LinkId first_link = 0;
  ProcessId first_server = 0;
  uint32_t count = 0;
};

// All of a channel that does not change.
struct ChannelLayout {
  ripplemap::HostId host = 0;
  bool inbound = false;
  ripplemap::ServiceId service = 0;
  uint32_t owner = ripplemap::kUnknownOwner;
  std::vector<ripplemap::HostId> peers;  // all that it can ever have
  std::vector<LinkId> links;

  const Link::End& EndOf(const Link& link) const { return inbound ? link.server : link.client; }
};

struct HostLayout {
  struct Member {
    ProcessId process = 0;
    Runtime runtime = Runtime::kThreads;
  };
  std::vector<ripplemap::Owner> owners;
  std::vector<Member> instances;
  std::vector<ChannelId> channels;
  bool agentless = false;
};

// Links may be changed only while no region runs. Layouts never change.
class Links {
 public:
  Links(const Mesh& mesh, const Program& program, const Partition& partition);

  const Choice& Of(RouteId route) const { return routes_[route]; }
  const Link& operator[](LinkId id) const { return links_[id]; }
  Link& operator[](LinkId id) { return links_[id]; }
  size_t size() const { return links_.size(); }

  std::span<const ChannelLayout> channels() const { return channels_; }
  const HostLayout& host(ripplemap::HostId id) const { return hosts_[id]; }
  size_t hosts() const { return hosts_.size(); }
  // As its host's records name it.
  uint32_t OwnerOf(ProcessId id) const { return owners_[id]; }

 private:
  class Builder;

  std::vector<Choice> routes_;
  std::vector<Link> links_;
  std::vector<ChannelLayout> channels_;
  std::vector<HostLayout> hosts_;
  std::vector<uint32_t> owners_;
};

}  // namespace ripplemesh::sim
