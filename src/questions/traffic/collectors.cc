#include <fmt/format.h>

#include <algorithm>

#include "formats/records/port_proxy.h"
#include "questions/traffic/sources.h"

namespace ripplemap::traffic {
namespace {

// Notes that the batch's host took part in the channel, and returns its count.
uint64_t& Note(const Channel& channel, bool outbound, const Batch& batch, Traffic& traffic) {
  const std::string& host = batch.header.piece.host;
  auto& counts = outbound ? traffic.outbound : traffic.connections;
  const Address& own = outbound ? channel.client : channel.server;
  const bool sure = outbound || batch.header.source != Source::kExporter;
  if (!own.IsLoopback()) (sure ? traffic.reporters : traffic.possible_servers)[own].insert(host);
  if (!outbound) traffic.hosts[host].served.insert(channel.destination());
  Recorders& recorders = traffic.recorders[channel];
  (outbound ? recorders.clients : recorders.servers).insert(host);
  recorders.first = std::min(recorders.first, batch.header.piece.span);
  recorders.last = std::max(recorders.last, batch.header.piece.span);
  return counts[channel];
}

// Messages tell of a connection that is too old for the period and too young for the census.
void AddMessages(const Batch& batch, Traffic& traffic) {
  const std::string& name = batch.header.piece.host;
  for (const ChannelRecord& record : batch.channels) {
    Channel channel = {
        .client = record.client, .server = record.server, .port = record.server_port, .udp = record.udp};
    channel.pooled =
        !record.udp && !(record.inbound ? traffic.connections : traffic.outbound).contains(channel);
    uint64_t& count = Note(channel, !record.inbound, batch, traffic);
    count = std::max<uint64_t>(count, 1);
    if (!record.inbound && record.owner != 0)
      traffic.hosts[name].callers.insert(batch.owners.at(record.owner - 1));
  }
}

// `would_show` is as in End::peers, and `caller` may be null.
template <typename Record>
void AddEnd(const Record& record, Direction direction, bool would_show, const OwnerRecord* caller,
            Host& host) {
  if (direction != Direction::kOutbound) {
    End& end = host.ends[record.server];
    end.peers[record.client] |= would_show;
    end.used_by_host = true;
  }
  if (direction == Direction::kInbound) return;
  End& end = host.ends[record.client];
  end.peers[record.server] |= would_show;
  if (caller != nullptr) (caller->container.empty() ? end.used_by_host : end.used_by_container) = true;
}

// A container's idle call has no record at its own end, and nor has a datagram that nobody took.
void AddEnds(const Batch& batch, Host& host) {
  const auto owner = [&](uint32_t number) { return number == 0 ? nullptr : &batch.owners.at(number - 1); };
  for (const FlowRecord& flow : batch.flows) {
    if (flow.kind == StartKind::kConnection && !flow.refused)
      AddEnd(flow.ends, flow.direction, true, nullptr, host);
  }
  for (const CensusRecord& census : batch.census) {
    const bool would_show = census.udp == (census.direction == Direction::kInbound);
    if (!census.IsGroupRequest()) AddEnd(census, census.direction, would_show, owner(census.owner), host);
  }
  for (const ChannelRecord& channel : batch.channels) {
    const bool would_show = !channel.udp || channel.inbound || !channel.replies.empty();
    AddEnd(channel, channel.inbound ? Direction::kInbound : Direction::kOutbound, would_show,
           owner(channel.owner), host);
  }
}

void AddOwners(const Batch& batch, Host& host) {
  for (const OwnerRecord& owner : batch.owners) {
    if (!host.owners.insert(owner).second) continue;
    for (const ListenerRecord& listener : owner.listeners) {
      if (listener.port == 0) host.guests.insert(listener.address);
    }
  }
  for (const auto& [proxy, socket] : ProxiedSockets(batch)) {
    const std::vector<ListenerRecord>& published = batch.owners[proxy].listeners;
    for (const OwnerRecord& owner : batch.owners) {
      if (std::ranges::count(owner.listeners, socket) > 0)
        host.proxied[{owner.container, socket}].insert(published.begin(), published.end());
    }
  }
}

// Only a span's last batch, if it has owners, says which of its called addresses are guests'.
void AddOwnAddresses(const Batch& batch, Host& host) {
  if (batch.owners.empty() || !batch.header.seal) return;
  std::set<Address> called;
  for (const FlowRecord& flow : batch.flows) {
    if (flow.direction != Direction::kOutbound && !flow.refused) called.insert(flow.ends.server);
  }
  for (const CensusRecord& census : batch.census) {
    if (census.direction != Direction::kOutbound && !census.IsGroupRequest()) called.insert(census.server);
  }
  for (const ChannelRecord& channel : batch.channels) {
    if (channel.inbound) called.insert(channel.server);
  }
  for (const OwnerRecord& owner : batch.owners) {
    for (const ListenerRecord& listener : owner.listeners) {
      if (listener.port == 0) called.erase(listener.address);
    }
  }
  host.own.merge(called);
}

void AddPortsCalled(const Batch& batch, Host& host) {
  const SpanId span = batch.header.piece.span;
  host.spans.insert(span);
  for (const FlowRecord& flow : batch.flows) {
    if (flow.direction != Direction::kOutbound) host.spans_called[flow.ends.server_port].insert(span);
  }
  for (const CensusRecord& census : batch.census) {
    if (census.direction != Direction::kOutbound) host.spans_called[census.server_port].insert(span);
  }
  for (const ChannelRecord& channel : batch.channels) {
    if (!channel.inbound) continue;
    host.spans_called[channel.server_port].insert(span);
    if (channel.udp && channel.recorded_until != 0 && channel.request_count > 0)
      host.delivered.insert({channel.server, channel.server_port, true});
  }
}

}  // namespace

void AddBatch(const std::string& site, const Batch& batch, Traffic& traffic) {
  const std::string& name = batch.header.piece.host;
  Host& host = traffic.hosts[name];
  host.site = site;
  AddOwners(batch, host);
  AddOwnAddresses(batch, host);
  AddEnds(batch, host);
  AddPortsCalled(batch, host);
  for (const FlowRecord& flow : batch.flows) {
    if (flow.kind != StartKind::kConnection || flow.refused) continue;
    ++Note({flow.ends.client, flow.ends.server, flow.ends.server_port},
           flow.direction == Direction::kOutbound, batch, traffic);
  }
  for (const CensusRecord& census : batch.census) {
    if (census.doubt == Doubt::kHandshake) continue;
    const Channel channel = {.client = census.client,
                             .server = census.server,
                             .port = census.server_port,
                             .pooled = !census.udp,
                             .udp = census.udp};
    // A group's address is no host's.
    uint64_t& most = census.IsGroupRequest()
                         ? traffic.connections[channel]
                         : Note(channel, census.direction == Direction::kOutbound, batch, traffic);
    most = std::max<uint64_t>(most, census.count);
    if (census.owner != 0) host.callers.insert(batch.owners.at(census.owner - 1));
  }
  AddMessages(batch, traffic);
}

Traffic ReadCollectors(const std::map<std::string, CollectorSet>& sites, Micros from, Micros until) {
  Traffic traffic;
  for (const auto& site : sites) {
    const FlowQueryReport report =
        QueryFlows({site}, {.from = from, .until = until},
                   [&](const Batch& batch, bool) { AddBatch(site.first, batch, traffic); });
    traffic.gaps.insert(traffic.gaps.end(), report.notes.begin(), report.notes.end());
    if (report.incomplete_pieces == 0) continue;
    traffic.gaps.push_back(fmt::format("{} of the {} spans that hosts recorded in {} may lack some flows.",
                                       report.incomplete_pieces, report.pieces, site.first));
  }
  return traffic;
}

}  // namespace ripplemap::traffic
