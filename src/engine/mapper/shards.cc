#include "engine/mapper/shards.h"

#include <algorithm>

#include "engine/health/exchanges.h"
#include "engine/mapper/seen/flow_key.h"
#include "engine/span/claim_key.h"
#include "plumbing/base/error.h"

namespace ripplemap {

namespace {

pb::HostSummary ShareOf(const pb::HostSummary& whole, HostId host, Shard shard) {
  pb::HostSummary share;
  share.set_spans(whole.spans());
  *share.mutable_spans_by_beat() = whole.spans_by_beat();
  share.set_tick_us(whole.tick_us());
  share.set_sensor(whole.sensor());
  share.set_sees_unix(whole.sees_unix());
  share.set_ignores_interfaces(whole.ignores_interfaces());
  share.set_dedicated(whole.dedicated());
  for (const pb::HostSummary::Flow& flow : whole.flows()) {
    // The host's shard has the rows of its programs and unnamed sockets, which their services' rows replace.
    // Those rows may also contradict a dedication, which is judged in the service's shard.
    if (Concerns(flow, host, shard) || shard.Has(host) || whole.dedicated()) *share.add_flows() = flow;
  }
  if (shard.Has(host)) *share.mutable_unlisted_servers() = whole.unlisted_servers();
  for (const pb::HostSummary::Source& source : whole.sources()) {
    if (shard.Has(source.service())) *share.add_sources() = source;
  }
  return share;
}

pb::HealthPeriod ShareOf(const pb::HealthPeriod& whole, Shard shard) {
  pb::HealthPeriod share;
  share.set_start_us(whole.start_us());
  share.set_covered_us(whole.covered_us());
  share.set_misses_timeouts(whole.misses_timeouts());
  for (const pb::EdgeCounts& edge : whole.edges()) {
    if (HealthShardOf(edge.caller(), edge.callee(), shard.count) == shard.index) *share.add_edges() = edge;
  }
  return share;
}

}  // namespace

std::vector<pb::HostReport> SplitReport(pb::HostReport report, uint32_t shards) {
  std::vector<pb::HostReport> parts(shards);
  for (uint32_t index = 0; index < shards; ++index) {
    pb::HostReport& part = parts[index];
    part.set_host(report.host());
    part.set_span(report.span());
    if (report.has_wishes()) part.mutable_wishes();
    part.set_untested(report.untested());
    part.set_late(report.late());
    const Shard shard = {.index = index, .count = shards};
    for (const pb::IdentityDoubt& doubt : report.doubts()) {
      // Any shard may have callers of a service that a stranger passes for.
      if (doubt.kind() == pb::IdentityDoubt::STRANGER || doubt.kind() == pb::IdentityDoubt::NEIGHBOUR ||
          shard.Has(doubt.service()))
        *part.add_doubts() = doubt;
    }
    if (report.has_calls()) *part.mutable_calls() = report.calls();
    if (report.has_summary()) *part.mutable_summary() = ShareOf(report.summary(), report.host(), shard);
    if (report.has_sightings()) *part.mutable_sightings() = ShareOf(report.sightings(), report.host(), shard);
    if (report.has_health()) *part.mutable_health() = ShareOf(report.health(), shard);
    if (report.has_window()) part.mutable_window()->set_until_us(report.window().until_us());
  }
  for (const pb::Window::Edge& edge : report.window().edges())
    *parts[HealthShardOf(edge.caller(), edge.callee(), shards)].mutable_window()->add_edges() = edge;
  for (pb::Evidence& evidence : *report.mutable_evidence())
    *parts[FromOf(evidence.claim()) % shards].add_evidence() = std::move(evidence);
  for (pb::Relay& relay : *report.mutable_relays())
    *parts[relay.service() % shards].add_relays() = std::move(relay);
  for (const pb::Wish& wish : report.wishes().list())
    *parts[wish.caller() % shards].mutable_wishes()->add_list() = wish;
  return parts;
}

pb::Briefing JoinBriefings(const std::string& bytes) {
  pb::Briefing whole;
  if (!whole.ParseFromString(bytes)) throw Error("a briefing is malformed");
  std::sort(whole.mutable_settled()->begin(), whole.mutable_settled()->end());
  return whole;
}

}  // namespace ripplemap
