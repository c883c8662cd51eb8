#include "roles/detector/read_spans.h"

namespace ripplemap::detector {

void ReadSpans::NoteInTurn(SpanId next, SpanId span, Portion read, bool tested) {
  if (const SpanId end = tested ? span : span + 1; next < end) {
    const auto before = untested_.extract(next);
    untested_[end] = before ? before.mapped() : next;
  }
  untested_.erase(untested_.begin(), untested_.lower_bound(span - kDay / kSpanLength));
  counts_.erase(counts_.begin(), counts_.lower_bound(span - kRemembered));
  Note(span, read);
}

bool ReadSpans::HasNews(SpanId span, const HostSpanCopies& copies, Source source) const {
  if (const auto read = counts_.find(span); read != counts_.end())
    return RecordedPortion(copies, source).batches > Counts(read->second).Of(source);
  const auto run = untested_.upper_bound(span);
  const bool contested =
      !copies.recorded(Source::kAgent).empty() && !copies.recorded(Source::kExporter).empty();
  const bool presumed_read =
      (run == untested_.end() || span < run->second) && copies.flows() != nullptr && !contested;
  return copies.recorded(source).size() > (presumed_read ? 1 : 0);
}

Portion RecordedPortion(const HostSpanCopies& copies, Source source) {
  Portion portion = {.source = source};
  for (const PieceCopies* piece : copies.recorded(source)) portion.batches += piece->holders.size();
  return portion;
}

}  // namespace ripplemap::detector
