#include "engine/mapper/report_check.h"

#include <cmath>
#include <numeric>

#include "engine/stats/tally.h"
#include "plumbing/base/error.h"

namespace ripplemap {

void CheckReport(const pb::HostReport& report, const Catalog& catalog) {
  const auto host = [&](HostId id) {
    if (id >= catalog.host_count()) throw Error("a report names host {}, which is not in the catalog", id);
  };
  const auto service = [&](ServiceId id) {
    if (id >= catalog.service_count())
      throw Error("a report names service {}, which is not in the catalog", id);
  };
  host(report.host());
  for (const pb::Evidence& evidence : report.evidence()) {
    if (evidence.caller() != kNoService) service(evidence.caller());
    service(evidence.callee());
    service(evidence.after());
    if (evidence.caller() == evidence.callee())
      throw Error("a report has evidence that a service calls itself");
    Tally::Check(evidence.tally());
  }
  const pb::Hops& hops = report.hops();
  const auto calls = std::accumulate(hops.call_counts().begin(), hops.call_counts().end(), int64_t{0});
  if (hops.services_size() != hops.tags_size() || hops.coins_size() != hops.tags_size() ||
      hops.call_counts_size() != hops.tags_size() || hops.call_tags_size() != calls ||
      hops.callees_size() != calls || hops.weights_size() != calls) {
    throw Error("a report's lists of hops differ in length");
  }
  for (const ServiceId id : hops.services()) service(id);
  for (const ServiceId id : hops.callees()) service(id);
  for (const pb::Openings& openings : report.openings()) {
    service(openings.service());
    host(openings.server());
    for (const auto& in_flight : openings.in_flight()) service(in_flight.service());
  }
  const pb::HostSummary& summary = report.summary();
  for (const auto& instance : summary.instances()) service(instance.service());
  for (const auto& flow : summary.flows()) {
    service(flow.service());
    if (flow.server() != kNoHost) host(flow.server());
  }
  for (const auto& other : summary.other()) {
    if (other.service() != kNoService) service(other.service());
    if (other.peer() != kNoHost) host(other.peer());
  }
  for (const auto& link : summary.links()) {
    if (link.caller() != kNoService) service(link.caller());
    if (link.after() != kNoService) service(link.after());
    service(link.callee());
    for (const ServiceId door : link.doors()) service(door);
    if (!std::isfinite(link.calls_per_request() + link.calls_per_step() + link.information() + link.error() +
                       link.channel_load() + link.clustering()))
      throw Error("a report has a link whose figures are not numbers");
  }
}

}  // namespace ripplemap
