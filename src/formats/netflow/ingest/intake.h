// An exporter gets no acknowledgement and sends nothing twice, but what its flows mean may be known only
// minutes later. So a collector stores each flow as soon as it is decoded, and judges it afterwards.
//
// One run of one collector writes a piece of kIntakeHost in each span, for the flows that arrived in it. The
// first batch of a piece is an IntakeNote, the last is its empty seal, and those between hold flow rows.
// The flows of a large batch are all due in one span, so it is read once, when their turn has come. A small
// batch has a part for each span in which some of its flows are due.
// Sets that wait for their template go into the notes, so they begin a further piece.
// Nothing here needs the catalog, the collector's own disk or the thread that judges.
#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <deque>
#include <functional>
#include <map>

#include "formats/netflow/ingest/checkpoint.h"
#include "formats/netflow/ingest/exporter.h"
#include "formats/netflow/ingest/legacy.h"
#include "formats/netflow/ingest/notes.h"
#include "formats/netflow/ingest/set_copier.h"

namespace ripplemap::netflow {

// Decodes the exporters' messages into batches. Not thread safe, but for NoteJudged and NoteServers.
class Intake {
 public:
  // It must store the batch, and hold on to the bytes until a disk has them. NoteJudged calls it too.
  using Sink = std::function<void(const std::shared_ptr<const std::string>& batch)>;

  // The references must outlive it. The boots of its pieces share their kBitsOfProcess with `run`.
  Intake(const pb::FlowExports& config, std::deque<Exporter>& exporters, Shelf& shelf, uint64_t run,
         Micros now, Sink sink);

  // `exporter` is its position in the config. Without room, the flows are counted as lost.
  void Receive(size_t exporter, Session session, std::string_view message, Micros now, bool has_room = true);
  void Add(size_t exporter, const Flow& flow, Micros now);

  // Takes the sets that earlier runs left waiting.
  void Inherit(const Legacy& legacy, Micros now);

  // Call it many times a second, with a time that is no earlier than any message's. It hands on all flows.
  void Advance(Micros now);
  // Advances for the last time.
  void Close(Micros now);
  // Once it is closed, and all its flows are in pieces that are stored: says so in a last note.
  void End();

  // Later notes tell of these. All the pieces up to the checkpoint must be stored.
  void NoteJudged(const Checkpoint& checkpoint);
  void NoteServers(KnownServers& servers);

 private:
  void FollowClock(Micros now);
  void Flush(Micros now);
  pb::IntakeNote TakeNote(Micros now, Micros stored_until);
  void OpenPiece(Micros now, bool another = false);
  std::shared_ptr<const std::string> Send(std::string content, bool last = false);
  void SendRows(std::span<const std::string> parts, Micros now);

  std::deque<Exporter>& exporters_;
  Shelf& shelf_;
  const Sink sink_;
  pb::FlowExports config_;
  SetCopier copier_;
  absl::Mutex mutex_;
  Checkpoint checkpoint_ ABSL_GUARDED_BY(mutex_);
  google::protobuf::RepeatedPtrField<pb::IntakeNote::Server> servers_ ABSL_GUARDED_BY(mutex_);
  // The last batch of each run that a step has ended, until it is judged.
  std::deque<IntakeBatch> ended_runs_ ABSL_GUARDED_BY(mutex_);
  Micros time_;  // the latest of the present run
  size_t steps_ = 0;
  SpanId first_span_;  // of the present run
  IntakeBatch next_;   // its index is 0 while no piece is open
  std::vector<Flow> flows_;
  std::map<SpanId, FlowRowWriter> rows_;  // by the span in which they are due
  Micros maintained_at_ = 0;
};

}  // namespace ripplemap::netflow
