// An exporter's connections are stored as connections whatever its clock's resolution. If some starts of a
// piece may be over a millisecond off, each of its batches says so, and nothing may be timed by them.
#pragma once

#include "formats/records/codec.h"
#include "formats/records/piece_writer.h"

namespace ripplemap {

// It stands in the place of the notes, which an exporter has none of. To earlier releases it is an unknown
// field of those, number 1000.
inline constexpr std::string_view kCoarseStarts = "\xc0\x3e\x01";

inline bool HasCoarseStarts(const Batch& batch) {
  return batch.header.source == Source::kExporter && batch.notes == kCoarseStarts;
}

// Passes the batches on to `sink`, marked if they are `coarse`.
inline PieceWriter::Sink MarkingCoarseStarts(bool coarse, const PieceWriter::Sink& sink) {
  if (!coarse) return sink;
  return [sink](const std::string& batch) {
    EncodedRecords records = TakeApartBatch(batch);
    records.notes = kCoarseStarts;
    sink(AssembleBatch(CheckHead(batch).header, records));
  };
}

}  // namespace ripplemap
