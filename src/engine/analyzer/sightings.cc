#include "engine/analyzer/sightings.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "engine/analyzer/traffic_summary.h"

namespace ripplemap {
namespace {

constexpr SpanId kRetoldSpans = Sightings::kRetoldAfter / kSpanLength;

size_t FingerprintOf(const pb::HostSummary::Flow& flow) {
  const auto& services = flow.owner().services();
  return absl::HashOf(flow.inbound(), flow.service(), absl::MakeConstSpan(services.data(), services.size()),
                      flow.owner().name(), flow.address(), flow.port(), flow.udp(), flow.path(),
                      flow.client_address(), flow.doubt(), flow.unlisted(), flow.requests() > 0);
}

size_t FingerprintOf(const pb::HostSummary::Source& source) {
  return absl::HashOf(source.service(), source.address());
}

}  // namespace

bool Sightings::Tell(size_t fingerprint, SpanId span) {
  const auto found = told_.find(fingerprint);
  if (found != told_.end() && span - found->second < kRetoldSpans) return false;
  Remember(fingerprint, span);
  return true;
}

void Sightings::Remember(size_t fingerprint, SpanId span) {
  if (span - swept_ >= kRetoldSpans) {
    absl::erase_if(told_, [&](const auto& entry) { return span - entry.second >= kRetoldSpans; });
    swept_ = span;
  }
  if (told_.size() < kMostRemembered || told_.contains(fingerprint)) told_[fingerprint] = span;
}

pb::HostSummary Sightings::FindNew(const HostSpan& span) {
  TrafficSummary traffic;
  traffic.Add(span);
  pb::HostSummary all = traffic.Take();
  pb::HostSummary news;
  for (pb::HostSummary::Flow& flow : *all.mutable_flows()) {
    // An idle connection to an unlisted server is still there for the next summary.
    if (!flow.inbound() && flow.service() == kNoService && flow.requests() == 0) continue;
    const size_t fingerprint = FingerprintOf(flow);
    auto& clients = *flow.mutable_clients();
    const auto is_told = [&](HostId client) { return !Tell(absl::HashOf(fingerprint, client), span.span); };
    clients.erase(std::remove_if(clients.begin(), clients.end(), is_told), clients.end());
    if (!Tell(fingerprint, span.span) && clients.empty()) continue;
    flow.set_requests(std::min(flow.requests(), 1U));
    flow.clear_holds();
    flow.clear_leads();
    flow.clear_open_connections();
    *news.add_flows() = std::move(flow);
  }
  for (const pb::HostSummary::Source& source : all.sources()) {
    if (Tell(FingerprintOf(source), span.span)) *news.add_sources() = source;
  }
  return news;
}

void DoubtNames(pb::HostSummary& sightings) {
  for (pb::HostSummary::Flow& flow : *sightings.mutable_flows()) {
    if (flow.doubt() == 0 && (flow.service() != kNoService || !flow.owner().services().empty()))
      flow.set_doubt(static_cast<uint32_t>(Doubt::kName));
  }
}

void Sightings::NoteTold(const pb::HostSummary& summary, SpanId span) {
  for (const pb::HostSummary::Flow& flow : summary.flows()) {
    const size_t fingerprint = FingerprintOf(flow);
    Remember(fingerprint, span);
    for (const HostId client : flow.clients()) Remember(absl::HashOf(fingerprint, client), span);
  }
  for (const pb::HostSummary::Source& source : summary.sources()) Remember(FingerprintOf(source), span);
}

}  // namespace ripplemap
