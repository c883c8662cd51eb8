#include "roles/detector/read_spans.h"

#include <algorithm>

namespace ripplemap::detector {

void ReadSpans::NoteInTurn(SpanId next, SpanId span, Portion read, bool tested) {
  if (const SpanId end = tested ? span : span + 1; next < end) {
    const auto before = untested_.extract(next);
    untested_[end] = before ? before.mapped() : next;
  }
  untested_.erase(untested_.begin(), untested_.lower_bound(span - kDay / kSpanLength));
  portions_.erase(portions_.begin(), portions_.lower_bound(span - kRemembered));
  Note(span, read);
}

bool ReadSpans::HasNews(SpanId span, const HostSpanCopies& copies) const {
  const Portion stored = RecordedPortion(copies);
  if (const auto read = portions_.find(span); read != portions_.end())
    return stored.batches > (stored.source == read->second.source ? read->second.batches : 0);
  const bool stands_in = stored.source != Source::kAgent &&
                         std::ranges::count(copies.pieces, Source::kAgent, &PieceCopies::source) > 0;
  const auto run = untested_.upper_bound(span);
  const bool presumed_read =
      (run == untested_.end() || span < run->second) && copies.flows() != nullptr && !stands_in;
  return copies.recorded().size() > (presumed_read ? 1 : 0);
}

Portion RecordedPortion(const HostSpanCopies& copies) {
  Portion portion;
  for (const PieceCopies* piece : copies.recorded()) {
    portion.source = piece->source;
    portion.batches += piece->holders.size();
  }
  return portion;
}

}  // namespace ripplemap::detector
