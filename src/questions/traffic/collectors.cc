#include <fmt/format.h>

#include <algorithm>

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

}  // namespace

void AddBatch(const std::string& site, const Batch& batch, Traffic& traffic) {
  const std::string& name = batch.header.piece.host;
  Host& host = traffic.hosts[name];
  host.site = site;
  host.owners.insert(batch.owners.begin(), batch.owners.end());
  for (const FlowRecord& flow : batch.flows) {
    if (flow.kind != StartKind::kConnection || flow.refused) continue;
    ++Note({flow.ends.client, flow.ends.server, flow.ends.server_port},
           flow.direction == Direction::kOutbound, batch, traffic);
  }
  for (const CensusRecord& census : batch.census) {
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
