#include "formats/netflow/ingest/ended_run.h"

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

// The newest span's notes decide, since a run that was taken for ended may have gone on.
std::optional<pb::IntakeNote> LastNote(IntakeStore& store, uint64_t run, SpanId last) {
  const std::vector<IntakeBatch> batches = BatchesOf(store, run, last + 1 - kLongestPause, last + 1);
  std::optional<pb::IntakeNote> best;
  SpanId best_span = 0;
  for (auto batch = batches.rbegin(); batch != batches.rend() && batch->span >= best_span; ++batch) {
    const std::optional<std::string> content = batch->index == 0 ? store.Read(*batch) : std::nullopt;
    if (!content) continue;
    pb::IntakeNote note;
    if (!note.ParseFromString(*content) || note.format() != kNoteFormat)
      throw Error("stored flows have an unknown format");
    if (!best || note.judged_before() > best->judged_before()) best = std::move(note);
    best_span = batch->span;
  }
  return best;
}

}  // namespace

std::string EncodeEndOfRun(uint64_t run, SpanId last) {
  pb::IntakeNote note;
  note.set_format(kNoteFormat);
  note.set_judged_before(kMaxSpan);
  return EncodeIntakeBatch({last, run | ~kBitsOfRun}, note.SerializeAsString(),
                           /*last=*/true);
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
  Shelf shelf(judge.store);
  for (const IntakeBatch& batch : BatchesOf(judge.store, run, note->judged_before(), last + 1)) {
    const std::string rows = batch.index == 0 ? "" : judge.store.Read(batch).value_or("");
    if (!rows.empty()) shelf.Put(batch, ReadFlowRowsHead(rows), nullptr);
  }
  const size_t flows = shelf.flows();
  if (const std::optional<SpanId> first = shelf.FirstDue()) {
    Metrics unshown;  // the run has counted some of these flows itself
    Drops drops(unshown);
    std::deque<Exporter> exporters = MakeExporters(note->config(), {}, unshown, drops);
    for (Exporter& exporter : exporters) exporter.BeginAt(SpanStart(note->judged_before()));
    Assembler assembler(note->config(), {exporters, shelf, unshown, drops, judge.sink}, judge.collector_ports,
                        run, SpanStart(*first));
    assembler.SetCatalog(judge.catalog(), assembler.time());
    while (assembler.FinishSome()) judge.await_stored();
    judge.await_stored();
  }
  judge.sink(EncodeEndOfRun(run, last));
  judge.await_stored();
  return flows;
}

}  // namespace ripplemap::netflow
