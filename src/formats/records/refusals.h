#pragma once

#include <span>

#include "formats/records/batch.h"

namespace ripplemap {

class HostOwners;

// In an agent's record: its handshake had neither ended nor failed when the span was sealed. If it fails
// later, that span has a StartKind::kFailure at its client.
inline bool IsOpening(const FlowRecord& flow) {
  return flow.refused && flow.duration_us == FlowRecord::kStillOpen;
}

inline bool HasFailed(const FlowRecord& flow, Source source) {
  if (flow.kind != StartKind::kConnection) return flow.kind == StartKind::kFailure;
  return flow.refused && !(source == Source::kAgent && IsOpening(flow));
}

// A flow has no owner. So an agent also counts each owner's failures in its census, with this doubt.
inline bool CountsFailures(const CensusRecord& record, Source source) {
  return source == Source::kAgent && record.doubt == Doubt::kHandshake &&
         record.direction == Direction::kOutbound && record.count > 0;
}

// Fills `span.refusals`, `span.owned_refusals`, `span.services` and `span.unvouched`.
void AddRefusals(const Catalog& catalog, const HostOwners& owners, std::span<const Batch> batches,
                 HostSpan& span);

}  // namespace ripplemap
