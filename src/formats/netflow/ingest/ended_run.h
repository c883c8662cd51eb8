// A collector's run may end while flows that it has stored still wait to be judged. Its next run, or any
// peer, then judges them from the stored batches alone. A run's last note says from which span on that is
// needed.
//
// Nobody can say what the run missed as it ended, so each piece that comes of this is incomplete. It may
// repeat records that the run had sealed, or that another collector judges at the same time. Readers give
// each record once.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "engine/catalog/catalog.h"
#include "formats/netflow/ingest/shelf.h"
#include "formats/records/piece_writer.h"

namespace ripplemap::netflow {

// The batch with which a run says that it has judged all its flows. `last` is the span of the run's last
// piece.
std::string EncodeEndOfRun(uint64_t run, SpanId last);

// The span of the run's last piece. The run is known to have one in `from`. Throws Error if the store does.
SpanId LastSpanOfRun(IntakeStore& store, uint64_t run, SpanId from);

struct RunJudge {
  IntakeStore& store;
  // Oldest first, and at least one. It is called only if there are flows to judge.
  std::function<std::vector<pb::Catalog>()> catalogs;
  std::set<uint16_t> collector_ports;
  PieceWriter::Sink sink;
  std::function<void()> await_stored;  // returns once all that the sink has got is stored
  // Returns once the sink can take more. A lone survivor stores nothing twice, but queries can read its disk.
  std::function<void()> await_room = [] {};
};

// Judges what the run has left, unless a note says that the same batches are done, and writes such a note.
// Returns how many flows that was.
// Any of the judge's functions may throw Error, and the work can then be done again.
size_t FinishRun(const RunJudge& judge, uint64_t run, SpanId last);

}  // namespace ripplemap::netflow
