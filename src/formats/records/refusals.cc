#include "formats/records/refusals.h"

#include "formats/records/host_owners.h"

namespace ripplemap {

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
      span.owned_refusals[{service, owners.Find(batch, entry.owner)}] += entry.count;
    }
  }
  const auto check = [&](ServiceId service) {
    if (!catalog.WhyUnvouched(service).empty()) span.unvouched.insert(service);
  };
  for (const auto& [service, count] : span.refusals) check(service);
  for (const ServiceId service : catalog.ServicesOn(span.host)) check(span.services.emplace_back(service));
}

}  // namespace ripplemap
