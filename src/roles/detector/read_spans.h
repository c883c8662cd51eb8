#pragma once

#include <absl/container/btree_map.h>

#include <limits>

#include "roles/collector/client/listing.h"

namespace ripplemap::detector {

// How much a detector has read of each of one host's latest spans.
class ReadSpans {
 public:
  static constexpr SpanId kRemembered = 30 * kMinute / kSpanLength;

  // The span was read in its turn, and those from `next` up to it had nothing.
  void NoteInTurn(SpanId next, SpanId span, size_t batches);
  void Note(SpanId span, size_t batches) { batches_[span] = batches; }
  // Another detector has read some.
  void Forget() { *this = {}; }

  // Whether a span whose turn has passed has batches that were not read. Where that isn't known, one complete
  // piece is taken to have come in its turn.
  bool HasNews(SpanId span, const HostSpanCopies& copies) const;

 private:
  absl::btree_map<SpanId, size_t> batches_;
  SpanId known_from_ = std::numeric_limits<SpanId>::max();
};

// Those that SiteClient::ReadRecorded reads.
size_t RecordedBatches(const HostSpanCopies& copies);

}  // namespace ripplemap::detector
