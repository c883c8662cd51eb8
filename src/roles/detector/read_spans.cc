#include "roles/detector/read_spans.h"

#include <algorithm>

namespace ripplemap::detector {

void ReadSpans::NoteInTurn(SpanId next, SpanId span, size_t batches) {
  known_from_ = std::max(std::min(known_from_, next), span - kRemembered);
  batches_.erase(batches_.begin(), batches_.lower_bound(span - kRemembered));
  Note(span, batches);
}

bool ReadSpans::HasNews(SpanId span, const HostSpanCopies& copies) const {
  if (const auto read = batches_.find(span); read != batches_.end())
    return RecordedBatches(copies) > read->second;
  const bool presumed_read = span < known_from_ && copies.flows() != nullptr;
  return copies.recorded().size() > (presumed_read ? 1 : 0);
}

size_t RecordedBatches(const HostSpanCopies& copies) {
  size_t batches = 0;
  for (const PieceCopies* piece : copies.recorded()) batches += piece->holders.size();
  return batches;
}

}  // namespace ripplemap::detector
