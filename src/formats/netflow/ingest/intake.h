// An exporter gets no acknowledgement and sends nothing twice, but what its flows mean may be known only
// minutes later. So a collector stores each flow as soon as it is decoded, and judges it afterwards.
//
// One run of one collector writes a piece of kIntakeHost in each span, for the flows that arrived in it. The
// first batch of a piece is an IntakeNote, the last is its empty seal, and those between hold flow rows.
// The flows of a large batch are all due in one span, so it is read once, when their turn has come. A small
// batch has a part for each span in which some of its flows are due.
// Nothing here needs the catalog, the collector's own disk or the thread that judges.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>

#include "formats/netflow/ingest/exporter.h"
#include "formats/netflow/ingest/shelf.h"
#include "proto/intake.pb.h"

namespace ripplemap::netflow {

inline constexpr uint32_t kNoteFormat = 1;

// The boots of one collector's intake share their kBitsOfLog, and those of one process these bits.
inline constexpr uint64_t kBitsOfProcess = ~uint64_t{0} << 16;
// A process begins another run if its clock is set back, so the spans of a run only rise. The lowest bits
// number a run's pieces within a span, and their high values are for notes that the run is finished.
inline constexpr uint64_t kBitsOfRun = ~uint64_t{0} << 10;

// `content` is an IntakeNote, flow rows or nothing.
std::string EncodeIntakeBatch(const IntakeBatch& batch, std::string content, bool last = false);

// Decodes the exporters' messages into batches. Not thread safe, but for NoteJudged.
class Intake {
 public:
  // It must store the batch, and hold on to the bytes until a disk has them.
  using Sink = std::function<void(const std::shared_ptr<const std::string>& batch)>;

  // The references must outlive it. The boots of its pieces share their kBitsOfProcess with `run`.
  Intake(const pb::FlowExports& config, std::deque<Exporter>& exporters, Shelf& shelf, uint64_t run,
         Micros now, Sink sink);

  // `exporter` is its position in the config. Without room, the flows are counted as lost.
  void Receive(size_t exporter, Session session, std::string_view message, Micros now, bool has_room = true);
  void Add(size_t exporter, const Flow& flow, Micros now);

  // Call it many times a second, with a time that is no earlier than any message's. It hands on all flows.
  void Advance(Micros now);
  // Advances for the last time, and returns its last batch.
  IntakeBatch Close(Micros now);

  // Later notes give this as IntakeNote.judged_before.
  void NoteJudged(SpanId span) { judged_before_ = span; }

 private:
  void OpenPiece(Micros now);
  std::shared_ptr<const std::string> Send(std::string content, bool last = false);
  void SendRows(std::span<const std::string> parts, Micros now);

  std::deque<Exporter>& exporters_;
  Shelf& shelf_;
  const Sink sink_;
  pb::IntakeNote note_;
  std::atomic<SpanId> judged_before_;
  IntakeBatch next_;  // its index is 0 while no piece is open
  std::vector<Flow> flows_;
  std::map<SpanId, FlowRowWriter> rows_;  // by the span in which they are due
  Micros maintained_at_ = 0;
};

}  // namespace ripplemap::netflow
