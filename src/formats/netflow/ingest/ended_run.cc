#include "formats/netflow/ingest/ended_run.h"

#include <google/protobuf/util/time_util.h>
#include <xxhash.h>

#include "formats/netflow/ingest/assembler.h"
#include "formats/netflow/ingest/intake.h"
#include "plumbing/base/log.h"

namespace ripplemap::netflow {
namespace {

// A run writes a piece in each span. After a longer pause than this it is found as if it were another.
constexpr SpanId kLongestPause = kMinute / kSpanLength;

std::vector<IntakeBatch> BatchesOf(IntakeStore& store, uint64_t run, SpanId first, SpanId end) {
  std::vector<IntakeBatch> batches = store.List(std::max<SpanId>(first, 0), end);
  std::erase_if(batches, [&](const IntakeBatch& batch) { return ((batch.boot ^ run) & kBitsOfRun) != 0; });
  return batches;
}

// The pieces of a span count up from the run's lowest boot. The notes of its finishers count down, from the
// one below that of the note with which a run ends itself.
constexpr uint64_t kMostFinishers = ~kBitsOfRun / 2;

bool IsAFinishers(const IntakeBatch& batch) {
  const uint64_t place = ~batch.boot & ~kBitsOfRun;
  return place > 0 && place <= kMostFinishers;
}

std::optional<pb::IntakeNote> ReadNote(IntakeStore& store, const IntakeBatch& batch) {
  const std::optional<std::string> content = batch.index == 0 ? store.Read(batch) : std::nullopt;
  if (!content) return std::nullopt;
  pb::IntakeNote note;
  if (!note.ParseFromString(*content) || note.format() != kNoteFormat)
    throw Error("stored flows have an unknown format");
  return note;
}

// Of those that the run wrote itself.
std::optional<pb::IntakeNote> LastNote(IntakeStore& store, uint64_t run, SpanId last) {
  std::vector<IntakeBatch> batches = BatchesOf(store, run, last + 1 - kLongestPause, last + 1);
  std::erase_if(batches, IsAFinishers);
  std::ranges::reverse(batches);
  for (const IntakeBatch& batch : batches) {
    if (std::optional<pb::IntakeNote> note = ReadNote(store, batch)) return note;
  }
  return std::nullopt;
}

uint64_t HashOf(const std::vector<IntakeBatch>& batches) {
  uint64_t hash = 0;
  for (const IntakeBatch& batch : batches) {
    const std::array<uint64_t, 3> name = {static_cast<uint64_t>(batch.span), batch.boot, batch.index};
    hash = XXH3_64bits_withSeed(name.data(), sizeof name, hash);
  }
  return hash;
}

std::string EncodeNote(pb::IntakeNote note, SpanId span, uint64_t boot) {
  note.set_format(kNoteFormat);
  return EncodeIntakeBatch({span, boot}, note.SerializeAsString(), /*last=*/true);
}

// A flow belongs to the host that had its address then, whatever has been applied since.
void FollowCatalogs(std::vector<pb::Catalog> catalogs, Micros run_ended, Assembler& assembler) {
  for (pb::Catalog& catalog : catalogs) {
    const Micros applied = google::protobuf::util::TimeUtil::TimestampToMicroseconds(catalog.applied());
    if (assembler.has_catalog() && applied > run_ended) return;
    assembler.SetCatalog(std::make_shared<const Catalog>(std::move(catalog)), std::min(applied, run_ended));
  }
}

}  // namespace

std::string EncodeEndOfRun(uint64_t run, SpanId last) {
  pb::IntakeNote note;
  note.set_judged_before(kMaxSpan);
  return EncodeNote(note, last, run | ~kBitsOfRun);
}

SpanId LastSpanOfRun(IntakeStore& store, uint64_t run, SpanId from) {
  while (true) {
    const std::vector<IntakeBatch> later = BatchesOf(store, run, from + 1, from + 1 + kLongestPause);
    if (later.empty()) return from;
    from = later.back().span;
  }
}

size_t FinishRun(const RunJudge& judge, uint64_t run, SpanId last) {
  const std::optional<pb::IntakeNote> note = LastNote(judge.store, run, last);
  if (!note) LogWarning("exported flows have expired, or lost the note of their exporters", {{"span", last}});
  if (!note || note->judged_before() > last) return 0;
  std::vector<IntakeBatch> batches = BatchesOf(judge.store, run, note->judged_before(), last + 1);
  std::vector<IntakeBatch> finishers;
  std::ranges::copy_if(batches, std::back_inserter(finishers), IsAFinishers);
  std::erase_if(batches, IsAFinishers);
  pb::IntakeNote done;
  done.set_finished(HashOf(batches));
  for (const IntakeBatch& batch : finishers) {
    if (ReadNote(judge.store, batch).value_or(pb::IntakeNote()).finished() == done.finished()) return 0;
  }
  Shelf shelf(judge.store);
  for (const IntakeBatch& batch : batches) {
    const std::string rows = batch.index == 0 ? "" : judge.store.Read(batch).value_or("");
    shelf.Put(batch, SplitFlowRows(rows),
              std::make_shared<const std::string>(EncodeIntakeBatch(batch, rows)));
  }
  const size_t flows = shelf.flows();
  if (const std::optional<SpanId> first = shelf.FirstDue()) {
    Metrics unshown;  // the run has counted some of these flows itself
    Drops drops(unshown);
    std::deque<Exporter> exporters = MakeExporters(note->config(), {}, unshown, drops);
    for (Exporter& exporter : exporters) exporter.BeginAt(SpanStart(note->judged_before()));
    Assembler assembler(note->config(), {exporters, shelf, unshown, drops, judge.sink}, judge.collector_ports,
                        run, SpanStart(*first));
    FollowCatalogs(judge.catalogs(), SpanStart(last + 1), assembler);
    while (assembler.FinishSome()) judge.await_room();
    judge.await_stored();
  }
  judge.sink(EncodeNote(done, last, (run | ~kBitsOfRun) - 1 - finishers.size() % kMostFinishers));
  judge.await_stored();
  return flows;
}

}  // namespace ripplemap::netflow
