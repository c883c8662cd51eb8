#include "engine/mapper/shards.h"

#include <algorithm>

#include "engine/mapper/inventory.h"
#include "plumbing/base/error.h"

namespace ripplemap {

std::vector<pb::HostReport> SplitReport(const pb::HostReport& report, uint32_t shards) {
  std::vector<pb::HostReport> parts(shards);
  for (uint32_t index = 0; index < shards; ++index) {
    pb::HostReport& part = parts[index];
    part.set_host(report.host());
    part.set_span(report.span());
    if (report.has_wishes()) part.mutable_wishes();
    if (!report.has_summary()) continue;
    pb::HostSummary& summary = *part.mutable_summary();
    summary.set_spans(report.summary().spans());
    summary.set_tick_us(report.summary().tick_us());
    summary.set_sensor(report.summary().sensor());
    for (const pb::HostSummary::Flow& flow : report.summary().flows()) {
      if (Concerns(flow, report.host(), {.index = index, .count = shards})) *summary.add_flows() = flow;
    }
  }
  for (const pb::Evidence& evidence : report.evidence())
    *parts[FromOf(evidence.claim()) % shards].add_evidence() = evidence;
  for (const pb::HostSummary::Ripple& ripple : report.summary().ripples())
    *parts[FromOf(ripple.claim()) % shards].mutable_summary()->add_ripples() = ripple;
  for (const pb::HostSummary::Source& source : report.summary().sources())
    *parts[source.service() % shards].mutable_summary()->add_sources() = source;
  for (const pb::Relay& relay : report.relays()) *parts[relay.service() % shards].add_relays() = relay;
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
