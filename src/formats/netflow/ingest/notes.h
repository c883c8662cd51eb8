// The names and the notes of the batches of kIntakeHost.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "formats/netflow/ingest/shelf.h"
#include "proto/intake.pb.h"

namespace ripplemap::netflow {

inline constexpr uint32_t kNoteFormat = 1;

// The boots of one collector's intake share their kBitsOfLog, and those of one process these bits.
inline constexpr uint64_t kBitsOfProcess = ~uint64_t{0} << 16;
// A process begins another run whenever its clock steps, so the spans of a run only rise. The lowest bits
// number a run's pieces within a span, and their high values are for notes that the run is finished.
inline constexpr uint64_t kBitsOfRun = ~uint64_t{0} << 10;
// A run writes a piece in each span. A longer pause than this counts as a step of its clock.
inline constexpr Micros kLongestPause = kMinute;

// `content` is an IntakeNote, flow rows or nothing.
std::string EncodeIntakeBatch(const IntakeBatch& batch, std::string content, bool last = false);
// A piece that has only a note.
std::string EncodeLoneNote(pb::IntakeNote note, SpanId span, uint64_t boot);
// The batch with which a run says that it has judged all its flows. `last` is the span of the run's last
// piece.
std::string EncodeEndOfRun(uint64_t run, SpanId last, pb::IntakeNote note = {});

// The next two throw Error if the store does.

// The batches of the spans from `first` to `end` - 1 whose boots share `bits` with `run`, in order.
std::vector<IntakeBatch> BatchesOf(IntakeStore& store, uint64_t run, uint64_t bits, SpanId first, SpanId end);
// Nothing unless the batch is the first of its piece, and is found. Throws Error if it is of another format.
std::optional<pb::IntakeNote> ReadNote(IntakeStore& store, const IntakeBatch& batch);

}  // namespace ripplemap::netflow
