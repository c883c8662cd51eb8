#pragma once

#include <absl/container/btree_map.h>

#include "roles/collector/client/listing.h"

namespace ripplemap::detector {

// Some of the batches that one source has stored of a span.
struct Portion {
  Source source = Source::kAgent;
  size_t batches = 0;
};

// How much a detector has read of each of one host's spans.
class ReadSpans {
 public:
  static constexpr SpanId kRemembered = 30 * kMinute / kSpanLength;

  // The span was read in its turn, and those from `next` up to it had nothing.
  void NoteInTurn(SpanId next, SpanId span, Portion read, bool tested);
  void Note(SpanId span, Portion read) { counts_[span].Of(read.source) = read.batches; }

  // Whether a span whose turn has passed has batches of `source` that were not read. Where the count is not
  // kept, one complete piece is taken to have been read, unless the span is known to have gone untested, or
  // another source's incomplete piece may have taken its turn.
  bool HasNews(SpanId span, const HostSpanCopies& copies, Source source) const;

 private:
  struct Counts {
    uint32_t agent = 0;
    uint32_t exporter = 0;
    uint32_t& Of(Source source) { return source == Source::kAgent ? agent : exporter; }
  };

  absl::btree_map<SpanId, Counts> counts_;
  // The last day's runs of untested spans, each as its end and its first span.
  absl::btree_map<SpanId, SpanId> untested_;
};

// What SiteClient::ReadRecorded reads.
Portion RecordedPortion(const HostSpanCopies& copies, Source source);

}  // namespace ripplemap::detector
