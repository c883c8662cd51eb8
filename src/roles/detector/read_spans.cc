#include "roles/detector/read_spans.h"

namespace ripplemap::detector {

void ReadSpans::NoteInTurn(SpanId next, SpanId span, size_t batches, bool tested) {
  if (const SpanId end = tested ? span : span + 1; next < end) {
    const auto before = untested_.extract(next);
    untested_[end] = before ? before.mapped() : next;
  }
  untested_.erase(untested_.begin(), untested_.lower_bound(span - kDay / kSpanLength));
  batches_.erase(batches_.begin(), batches_.lower_bound(span - kRemembered));
  Note(span, batches);
}

bool ReadSpans::HasNews(SpanId span, const HostSpanCopies& copies) const {
  if (const auto read = batches_.find(span); read != batches_.end())
    return RecordedBatches(copies) > read->second;
  const auto run = untested_.upper_bound(span);
  const bool presumed_read = (run == untested_.end() || span < run->second) && copies.flows() != nullptr;
  return copies.recorded().size() > (presumed_read ? 1 : 0);
}

size_t RecordedBatches(const HostSpanCopies& copies) {
  size_t batches = 0;
  for (const PieceCopies* piece : copies.recorded()) batches += piece->holders.size();
  return batches;
}

}  // namespace ripplemap::detector
