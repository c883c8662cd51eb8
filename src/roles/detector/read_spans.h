#pragma once

#include <absl/container/btree_map.h>

#include "roles/collector/client/listing.h"

namespace ripplemap::detector {

// How much a detector has read of each of one host's spans.
class ReadSpans {
 public:
  static constexpr SpanId kRemembered = 30 * kMinute / kSpanLength;

  // The span was read in its turn, and those from `next` up to it had nothing.
  void NoteInTurn(SpanId next, SpanId span, size_t batches, bool tested);
  void Note(SpanId span, size_t batches) { batches_[span] = batches; }

  // Whether a span whose turn has passed has batches that were not read. Where the count is not kept, one
  // complete piece is taken to have been read, unless the span is known to have gone untested.
  bool HasNews(SpanId span, const HostSpanCopies& copies) const;

 private:
  absl::btree_map<SpanId, size_t> batches_;
  // The last day's runs of untested spans, each as its end and its first span.
  absl::btree_map<SpanId, SpanId> untested_;
};

// Those that SiteClient::ReadRecorded reads.
size_t RecordedBatches(const HostSpanCopies& copies);

}  // namespace ripplemap::detector
