#include "roles/detector/read_spans.h"

namespace ripplemap::detector {

void ReadSpans::Note(SpanId span, Portion read) {
  const auto [entry, added] = counts_.try_emplace(span);
  entry->second.Of(read.source) = read.batches;
  if (added) noted_.push_back(span);
  if (noted_.size() <= kRemembered) return;
  counts_.erase(noted_.front());
  noted_.pop_front();
}

void ReadSpans::NoteTested(SpanId span) {
  const bool goes_on = !tested_.empty() && tested_.rbegin()->second == span;
  tested_[goes_on ? tested_.rbegin()->first : span] = span + 1;
  while (tested_.begin()->second < span - kDay / kSpanLength) tested_.erase(tested_.begin());
}

bool ReadSpans::HasNews(SpanId span, const HostSpanCopies& copies, Source source) const {
  if (const auto read = counts_.find(span); read != counts_.end())
    return RecordedPortion(copies, source).batches > Counts(read->second).Of(source);
  const auto later = tested_.upper_bound(span);
  const bool tested = later != tested_.begin() && span < std::prev(later)->second;
  // The test may have read the other source's piece.
  const bool contested =
      !copies.recorded(Source::kAgent).empty() && !copies.recorded(Source::kExporter).empty();
  return copies.recorded(source).size() > (tested && !contested ? 1 : 0);
}

Portion RecordedPortion(const HostSpanCopies& copies, Source source) {
  Portion portion = {.source = source};
  for (const PieceCopies* piece : copies.recorded(source)) portion.batches += piece->holders.size();
  return portion;
}

}  // namespace ripplemap::detector
