// A collector's run may end while flows that it has stored still wait to be judged. Its next run, or any
// peer, then judges them from the stored batches alone. A run's last note says from which span on that is
// needed.
//
// The finisher must come to the same result as the run would have. It recalls the run's legacy, and begins
// with some flows that the run had judged, only to learn from them. It keeps no piece of those, and counts
// none of their drops.
//
// Nobody can say what the run missed as it ended, so each piece that comes of this is incomplete. It may
// repeat records that the run had sealed, or that another collector judges at the same time. Readers give
// each record once.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "engine/catalog/catalog.h"
#include "formats/netflow/ingest/drops.h"
#include "formats/netflow/ingest/legacy.h"
#include "formats/netflow/ingest/notes.h"
#include "formats/records/piece_writer.h"

namespace ripplemap::netflow {

// The span of the run's last piece. The run is known to have one in `from`. Throws Error if the store does.
SpanId LastSpanOfRun(IntakeStore& store, uint64_t run, SpanId from);

// The first span whose flows the run may have left unjudged. Nothing if it is finished. Throws Error if the
// store does.
std::optional<SpanId> FirstUnjudgedSpan(IntakeStore& store, uint64_t run, SpanId last);

struct RunJudge {
  IntakeStore& store;
  // Oldest first, and at least one. It is called only if there are flows to judge.
  std::function<std::vector<pb::Catalog>()> catalogs;
  std::set<uint16_t> collector_ports;
  PieceWriter::Sink sink;
  std::function<void()> await_stored;  // returns once all that the sink has got is stored
  // Returns once the sink can take more. A lone survivor stores nothing twice, but queries can read its disk.
  std::function<void()> await_room = [] {};
  // These two are called when the sink has got all the pieces. The second gets what the flows have taught.
  std::function<void(Drop cause, uint64_t count)> count = [](Drop, uint64_t) {};
  std::function<void(const pb::IntakeNote&, Parts)> bequeath = [](const pb::IntakeNote&, const Parts&) {};
};

// Judges what the run has left, unless a note says that the same batches are done, and writes such a note.
// Returns how many flows it read.
// Any of the judge's functions may throw Error, and the work can then be done again.
size_t FinishRun(const RunJudge& judge, uint64_t run, SpanId last);

}  // namespace ripplemap::netflow
