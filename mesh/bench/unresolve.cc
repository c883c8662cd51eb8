#include "mesh/bench/unresolve.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "engine/span/scatter.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

constexpr uint32_t kOutsideClient = 0xc0000201;  // 192.0.2.1
constexpr uint16_t kFirstClientPort = 32768;
constexpr uint32_t kSmallestMessage = 64;
constexpr uint32_t kMessageSizes = 1024;
constexpr uint32_t kUsualDurationUs = 2000;

// Which of a list's messages has each of the simulator's ports, for one record at a time.
class PortTable {
 public:
  static constexpr uint32_t kNone = UINT32_MAX;

  void Clear() { ++round_; }
  uint32_t& operator[](uint16_t port) {
    Entry& entry = entries_[port];
    if (entry.round != round_) entry = {.round = round_, .value = kNone};
    return entry.value;
  }

 private:
  struct Entry {
    uint32_t round = 0;
    uint32_t value = kNone;
  };
  std::vector<Entry> entries_ = std::vector<Entry>(UINT16_MAX + 1);
  uint32_t round_ = 0;
};

// Calls `visit` with each message in order of time, whether it is a request, and a number kept for its port.
template <typename Visit>
void Interleave(ChannelRecord& record, Visit visit) {
  thread_local PortTable table;
  table.Clear();
  auto request = record.requests.begin();
  auto reply = record.replies.begin();
  while (request != record.requests.end() || reply != record.replies.end()) {
    const bool is_request =
        reply == record.replies.end() || (request != record.requests.end() && request->at <= reply->at);
    Message& message = is_request ? *request++ : *reply++;
    visit(message, is_request, table[message.connection]);
  }
}

// Each call takes the connection that was freed last.
void MoveToPool(ChannelRecord& record, uint64_t seed) {
  struct Pooled {
    uint32_t sent[2];
    uint16_t port;
  };
  std::vector<Pooled> pool;
  std::vector<uint32_t> idle;
  Interleave(record, [&](Message& message, bool is_request, uint32_t& place) {
    if (place == PortTable::kNone) {
      if (idle.empty()) {
        const uint64_t draw = Scatter(seed + pool.size());
        idle.push_back(pool.size());
        pool.push_back({.sent = {static_cast<uint32_t>(draw), static_cast<uint32_t>(draw >> 32)},
                        .port = static_cast<uint16_t>(seed + 2 * pool.size())});
      }
      place = idle.back();
      idle.pop_back();
    }
    Pooled& connection = pool[place];
    message.name = connection.sent[is_request] += kSmallestMessage + message.name % kMessageSizes;
    message.connection = connection.port;
    message.turn = TurnKind::kRequest;
    if (!is_request) idle.push_back(std::exchange(place, PortTable::kNone));
  });
}

// Connections are never thinned, so those of the requests that were left out are spread over the rest of the
// span.
void AddFlows(ChannelRecord& record, SpanId span, bool keep_ports, std::vector<FlowRecord>& flows) {
  uint16_t next_port = kFirstClientPort;
  const auto add = [&](Offset at, uint32_t duration_us, uint16_t port) {
    flows.push_back({.ends = {record.client, record.server, port, record.server_port},
                     .start = SpanStart(span) + at,
                     .duration_us = duration_us,
                     .direction = record.inbound ? Direction::kInbound : Direction::kOutbound});
  };
  Interleave(record, [&](Message& message, bool is_request, uint32_t& place) {
    if (is_request) {
      place = flows.size();
      add(message.at, FlowRecord::kStillOpen,
          keep_ports ? message.connection : next_port += 2 + 2 * (message.name % 8));
    }
    if (place == PortTable::kNone) return;
    message.connection = flows[place].ends.client_port;
    if (!is_request) flows[place].duration_us = SpanStart(span) + message.at - flows[place].start;
  });
  for (size_t i = record.requests.size(); i < record.request_count; ++i) {
    const uint64_t draw = Scatter(flows.size());
    const size_t left_out = record.request_count - record.requests.size();
    const Offset step = std::max<Offset>((kWholeSpan - record.recorded_until) / left_out, 1);
    add(record.recorded_until + step * (i - record.requests.size()) + draw % step,
        (draw >> 32) % (2 * kUsualDurationUs), next_port += 2 + 2 * (draw >> 61));
  }
}

// Where a channel's incoming messages went, by their places in it.
using Places = std::vector<const Message*>;

const Message* Follow(const std::vector<Message>& incoming, const Places& places, const Trial& trial) {
  auto found = std::ranges::lower_bound(incoming, trial.at, {}, &Message::at);
  while (found != incoming.end() && found->at == trial.at && found->name != trial.name) ++found;
  return found != incoming.end() && found->at == trial.at ? places[found - incoming.begin()] : nullptr;
}

}  // namespace

Unresolver::Unresolver(const Catalog& catalog, double connections_per_request)
    : catalog_(catalog), connections_per_request_(connections_per_request) {
  for (HostId host = 0; host < catalog.host_count(); ++host)
    addresses_.push_back(catalog.OwnAddresses(host).front());
}

Address Unresolver::AddressOf(HostId host) const {
  return host == kNoHost ? Address::FromV4(kOutsideClient) : addresses_[host];
}

Endpoints Unresolver::Ends(HostId client, HostId server, ServiceId service) const {
  return {.client = AddressOf(client),
          .server = AddressOf(server),
          .server_port = static_cast<uint16_t>(catalog_.service(service).port())};
}

std::vector<OwnerRecord> Unresolver::OwnersOf(const HostSpan& span) const {
  std::vector<OwnerRecord> records;
  for (size_t place = kUnknownOwner + 1; place < span.owners.size(); ++place) {
    OwnerRecord& record = records.emplace_back(OwnerRecord{.command = span.owners[place].name});
    for (const ServiceId service : span.owners[place].services) {
      record.listeners.push_back({.port = static_cast<uint16_t>(catalog_.service(service).port())});
    }
  }
  return records;
}

void Unresolver::AddChannel(const HostSpan& span, const Channel& channel, Records& records) const {
  const bool only_connections = span.sensor == Sensor::kConnections;
  std::vector<ChannelRecord> parts(channel.peers.size());
  for (const Message& request : channel.requests) parts[request.peer].requests.push_back(request);
  for (const Message& reply : channel.replies) parts[reply.peer].replies.push_back(reply);
  const auto incoming = channel.inbound ? &ChannelRecord::requests : &ChannelRecord::replies;
  const std::vector<Message>& original = channel.inbound ? channel.requests : channel.replies;
  Places places;
  places.reserve(original.size());
  std::vector<uint32_t> taken(parts.size());
  for (const Message& message : original)
    places.push_back(&(parts[message.peer].*incoming)[taken[message.peer]++]);

  const size_t first_flow = records.own.flows.size();
  for (size_t peer = 0; peer < parts.size(); ++peer) {
    const HostId other = channel.peers[peer].host;
    const HostId client = channel.inbound ? other : span.host;
    const HostId server = channel.inbound ? span.host : other;
    const Endpoints ends = Ends(client, server, channel.service);
    ChannelRecord& part = parts[peer];
    part.client = ends.client;
    part.server = ends.server;
    part.server_port = ends.server_port;
    part.inbound = channel.inbound;
    part.udp = channel.udp;
    part.owner = channel.owner;
    part.request_count = channel.peers[peer].requests;
    part.recorded_until = channel.recorded_until;
    const uint64_t link = Scatter(Scatter(uint64_t{client} << 32 | server) + channel.service);
    if (only_connections || std::ldexp(static_cast<double>(link), -64) < connections_per_request_) {
      AddFlows(part, span.span, only_connections, records.own.flows);
    } else {
      MoveToPool(part, Scatter(link + channel.owner));
    }
  }

  std::ranges::fill(taken, 0);
  for (size_t i = 0; i < channel.replies.size() && !span.traces.empty(); ++i) {
    const Message& reply = channel.replies[i];
    records.reply_names[reply.name] = parts[reply.peer].replies[taken[reply.peer]++].name;
  }

  if (only_connections) {
    absl::flat_hash_map<std::pair<Micros, uint16_t>, Coin> coins;
    for (const Trial& trial : channel.trials)
      coins[{SpanStart(span.span) + trial.at, trial.name}] = trial.coin;
    for (FlowRecord& flow : std::span(records.own.flows).subspan(first_flow)) {
      if (const auto coin = coins.find({flow.start, flow.ends.client_port}); coin != coins.end())
        flow.coin = coin->second;
    }
  } else {
    for (const Trial& trial : channel.trials) {
      const Message* moved = Follow(original, places, trial);
      parts[moved == nullptr ? 0 : moved->peer].trials.push_back(
          {.at = trial.at, .name = moved == nullptr ? trial.name : moved->name, .coin = trial.coin});
    }
  }

  absl::flat_hash_map<uint32_t, const ReplyTrial*> reply_trials;
  for (const ReplyTrial& trial : span.reply_trials) {
    if (!channel.inbound && trial.service == channel.service) reply_trials.emplace(trial.name, &trial);
  }
  for (size_t i = 0; i < original.size() && !reply_trials.empty(); ++i) {
    const auto found = reply_trials.extract(original[i].name);
    if (found.empty()) continue;
    const ReplyTrial& trial = *found.mapped();
    ReplyRecord record = {.ends = Ends(span.host, trial.server, trial.service),
                          .start = SpanStart(span.span) + original[i].at,
                          .coin = trial.coin,
                          .name = places[i]->name};
    record.ends.client_port = places[i]->connection;
    records.reply_trials.emplace_back(trial.server, record);
  }
  if (!only_connections) std::ranges::move(parts, std::back_inserter(records.own.channels));
}

Unresolver::Records Unresolver::TrialsOnRepliesTo(const HostSpan& span) const {
  Records records;
  for (const ReplyTrial& trial : span.reply_trials) {
    ReplyRecord record = {.ends = Ends(span.host, trial.server, trial.service),
                          .start = SpanStart(span.span) + trial.name % kSpanLength,
                          .coin = trial.coin,
                          .name = trial.name};
    record.ends.client_port = kFirstClientPort;
    records.reply_trials.emplace_back(trial.server, record);
  }
  return records;
}

Unresolver::Records Unresolver::Unresolve(const HostSpan& span) const {
  Records records = {
      .own = {.header = {.piece = {span.span, catalog_.host(span.host).name()}, .sensor = span.sensor},
              .owners = OwnersOf(span),
              .notes = span.notes}};
  for (const Channel& channel : span.channels) AddChannel(span, channel, records);
  for (uint32_t owner = 0; owner < span.owners.size(); ++owner) {
    if (const Offset until = span.owners[owner].followed_until)
      records.own.followed.push_back({owner, until});
  }
  for (CallTrace& trace : records.own.traces = span.traces) {
    for (uint32_t* name : {&trace.reply, &trace.answer}) {
      if (const auto moved = records.reply_names.find(*name); moved != records.reply_names.end())
        *name = moved->second;
    }
  }
  records.reply_names = {};
  for (const OtherTraffic& other : span.other) {
    if (other.kind == OtherTraffic::Kind::kOutside) continue;
    records.own.census.push_back({.client = AddressOf(other.inbound ? other.peer : span.host),
                                  .server = AddressOf(other.inbound ? span.host : other.peer),
                                  .server_port = other.server_port,
                                  .direction = other.inbound ? Direction::kInbound : Direction::kOutbound,
                                  .udp = other.kind == OtherTraffic::Kind::kUdp,
                                  .count = other.count,
                                  .owner = other.owner});
  }
  return records;
}

}  // namespace ripplemesh::bench
