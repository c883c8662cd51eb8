#include "engine/mapper/report_check.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/span/beat.h"
#include "engine/span/channel_key.h"
#include "engine/span/claim_key.h"
#include "engine/span/doubt.h"
#include "engine/stats/tally.h"
#include "plumbing/base/error.h"
#include "proto/map.pb.h"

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
    const ClaimKey claim = evidence.claim();
    for (const ServiceId id :
         {FromOf(claim), ToOf(claim), ServiceOf(evidence.input()), ServiceOf(evidence.output())})
      service(id);
    if (FromOf(claim) == ToOf(claim)) throw Error("a report has evidence that a service calls itself");
    if (!IsTested(KindOf(claim)) && KindOf(claim) != ClaimKind::kDepends)
      throw Error("a report has evidence for `{}`", NameOf(KindOf(claim)));
    if (!std::isfinite(evidence.calls_per_request())) throw Error("a report has a rate that is not a number");
    if (!pb::Reading_IsValid(evidence.reading())) throw Error("a report has an unknown kind of test");
    Tally::Check(evidence.tally());
    Tally::Check(evidence.timing());
    for (const pb::Evidence::Step& step : evidence.steps()) {
      service(step.service());
      Tally::Check(step.tally());
    }
  }
  for (const pb::HostSummary* summary : {&report.summary(), &report.sightings()}) {
    const auto& beats = summary->spans_by_beat();
    if (std::cmp_greater(beats.size(), ByBeat().size()) ||
        std::ranges::any_of(beats, [](uint32_t spans) { return spans > kSpansOfBeat; }))
      throw Error("a report has more beats, or longer ones, than a summary can");
    for (const pb::HostSummary::Flow& flow : summary->flows()) {
      if (std::cmp_greater(flow.requests_by_beat_size(), ByBeat().size()))
        throw Error("a report has counts for more beats than a summary can");
      if ((flow.inbound() && flow.client_address().empty()) || !flow.clients().empty() ||
          flow.service() != kNoService)
        service(flow.service());
      for (const ServiceId id : flow.owner().services()) service(id);
      for (const HostId id : flow.clients()) host(id);
      if (flow.has_peer()) host(flow.peer());
      if (!pb::Doubt_IsValid(static_cast<int>(flow.doubt())) &&
          flow.doubt() != static_cast<uint32_t>(Doubt::kNoMessage))
        throw Error("a report has an unknown kind of doubt");
    }
    for (const pb::HostSummary::Flow& server : summary->unlisted_servers()) {
      for (const ServiceId id : server.owner().services()) service(id);
    }
    for (const pb::HostSummary::Source& source : summary->sources()) service(source.service());
  }
  for (const pb::IdentityDoubt& doubt : report.doubts()) service(doubt.service());
  for (const pb::HostCalls::Instance& instance : report.calls().instances()) service(instance.service());
  for (const pb::HostCalls::Calls& calls : report.calls().calls()) {
    for (const auto* ids : {&calls.callers(), &calls.callees()}) {
      for (const ServiceId id : *ids) {
        if (id != kNoService) service(id);
      }
    }
  }
  for (const pb::Relay& relay : report.relays()) {
    service(relay.service());
    host(relay.server());
    if (relay.span() != report.span()) throw Error("a report relays the trials of another span");
  }
  for (const pb::Wish& wish : report.wishes().list()) {
    service(wish.caller());
    service(wish.service());
    for (const HostId id : wish.own_clients().hosts()) host(id);
    for (const HostId id : wish.own_clients().unsure().hosts()) host(id);
    for (const HostId id : wish.servers()) {
      if (id != kNoHost) host(id);
    }
  }
}

}  // namespace ripplemap
