#include "formats/records/refusals.h"

namespace ripplemap {

void AddRefusals(const Catalog& catalog, std::span<const Batch> batches, HostSpan& span) {
  const auto add = [&](const auto& ends, Direction direction, uint32_t count) {
    if (direction == Direction::kInbound) return;
    const ServiceId service = catalog.FindServer(span.host, {ends.server, ends.server_port}).service;
    if (service != kNoService && catalog.WhyUnvouched(service).empty()) span.refusals[service] += count;
  };
  for (const Batch& batch : batches) {
    for (const CensusRecord& entry : batch.counted_refusals) add(entry, entry.direction, entry.count);
    for (const FlowRecord& flow : batch.flows) {
      if (flow.refused && flow.kind == StartKind::kConnection) add(flow.ends, flow.direction, 1);
    }
  }
}

}  // namespace ripplemap
