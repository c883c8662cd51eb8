#include "formats/records/refusals.h"

#include <algorithm>

#include "formats/records/host_owners.h"

namespace ripplemap {

namespace {

// A client that is refused at one IP version's address of a name tries the other's, and its call then hasn't
// failed. Returns how many requests the owner made to the same instance by the other version.
uint32_t CountFallbacks(const Catalog& catalog, const HostOwners& owners, std::span<const Batch> batches,
                        HostId host, const CensusRecord& refused, uint32_t owner) {
  const Catalog::Server wanted = catalog.FindServer(host, {refused.server, refused.server_port});
  uint32_t requests = 0;
  for (size_t batch = 0; batch < batches.size(); ++batch) {
    for (const ChannelRecord& calls : batches[batch].channels) {
      if (calls.inbound || calls.udp || calls.server_port != refused.server_port ||
          calls.server.IsV4() == refused.server.IsV4() || owners.Find(batch, calls.owner) != owner)
        continue;
      const Catalog::Server reached = catalog.FindServer(host, {calls.server, calls.server_port});
      if (reached.service == wanted.service && reached.host == wanted.host) requests += calls.request_count;
    }
  }
  return requests;
}

}  // namespace

void AddRefusals(const Catalog& catalog, const HostOwners& owners, std::span<const Batch> batches,
                 HostSpan& span) {
  const auto add = [&](const auto& ends, Direction direction, uint32_t count) {
    if (direction == Direction::kInbound) return;
    const ServiceId service = catalog.FindServer(span.host, {ends.server, ends.server_port}).service;
    if (service != kNoService) span.refusals[service] += count;
  };
  for (const Batch& batch : batches) {
    span.old_agent |= batch.old_agent;
    for (const CensusRecord& entry : batch.counted_refusals) add(entry, entry.direction, entry.count);
    for (const FlowRecord& flow : batch.flows) {
      if (HasFailed(flow, batch.header.source)) add(flow.ends, flow.direction, 1);
    }
  }
  for (size_t batch = 0; batch < batches.size(); ++batch) {
    for (const CensusRecord& entry : batches[batch].census) {
      if (!CountsFailures(entry, batches[batch].header.source)) continue;
      const ServiceId service = catalog.FindServer(span.host, {entry.server, entry.server_port}).service;
      if (service == kNoService) continue;
      const uint32_t owner = owners.Find(batch, entry.owner);
      uint32_t& all = span.refusals[service];
      const uint32_t fallbacks =
          std::min({all, entry.count, CountFallbacks(catalog, owners, batches, span.host, entry, owner)});
      all -= fallbacks;
      if (entry.count > fallbacks) span.owned_refusals[{service, owner}] += entry.count - fallbacks;
    }
  }
  std::erase_if(span.refusals, [](const auto& entry) { return entry.second == 0; });
  const auto check = [&](ServiceId service) {
    if (!catalog.WhyUnvouched(service).empty()) span.unvouched.insert(service);
  };
  for (const auto& [service, count] : span.refusals) check(service);
  for (const ServiceId service : catalog.ServicesOn(span.host)) check(span.services.emplace_back(service));
}

}  // namespace ripplemap
