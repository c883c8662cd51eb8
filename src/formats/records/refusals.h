#pragma once

#include <span>

#include "formats/records/batch.h"

namespace ripplemap {

// In an agent's record: its handshake had neither ended nor failed when the span was sealed. If it fails
// later, that span has another record of it.
inline bool IsOpening(const FlowRecord& flow) {
  return flow.refused && flow.duration_us == FlowRecord::kStillOpen;
}

inline bool HasFailed(const FlowRecord& flow, Source source) {
  return flow.refused && flow.kind == StartKind::kConnection &&
         !(source == Source::kAgent && IsOpening(flow));
}

// Fills `span.refusals`, `span.services` and `span.unvouched`.
void AddRefusals(const Catalog& catalog, std::span<const Batch> batches, HostSpan& span);

}  // namespace ripplemap
