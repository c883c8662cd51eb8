#include <fmt/format.h>

#include <algorithm>

#include "questions/traffic/sources.h"

namespace ripplemap::traffic {
namespace {

void AddReporter(const auto& ends, Direction direction, const std::string& host, Traffic& traffic) {
  const Address& own = direction == Direction::kOutbound ? ends.client : ends.server;
  if (!own.IsLoopback()) traffic.reporters.try_emplace(own, host);
}

std::map<Channel, uint64_t>& CountsOf(Direction direction, Traffic& traffic) {
  return direction == Direction::kOutbound ? traffic.outbound : traffic.connections;
}

void AddBatch(const Batch& batch, Traffic& traffic) {
  const std::string& host = batch.header.piece.host;
  for (const FlowRecord& flow : batch.flows) {
    if (flow.kind != StartKind::kConnection) continue;
    AddReporter(flow.ends, flow.direction, host, traffic);
    ++CountsOf(flow.direction, traffic)[{flow.ends.client, flow.ends.server, flow.ends.server_port}];
  }
  for (const CensusRecord& census : batch.census) {
    if (census.udp) continue;
    AddReporter(census, census.direction, host, traffic);
    const Channel channel = {census.client, census.server, census.server_port, /*pooled=*/true};
    uint64_t& most = CountsOf(census.direction, traffic)[channel];
    most = std::max<uint64_t>(most, census.count);
  }
}

}  // namespace

Traffic ReadCollectors(const std::map<std::string, CollectorSet>& sites, Micros from, Micros until) {
  Traffic traffic;
  const FlowQueryReport report = QueryFlows(sites, {.from = from, .until = until},
                                            [&](const Batch& batch, bool) { AddBatch(batch, traffic); });
  if (report.incomplete_pieces > 0) {
    traffic.gaps.push_back(fmt::format("{} of the {} spans that hosts recorded may lack some flows.",
                                       report.incomplete_pieces, report.pieces));
  }
  return traffic;
}

}  // namespace ripplemap::traffic
