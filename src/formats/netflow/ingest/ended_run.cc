#include "formats/netflow/ingest/ended_run.h"

#include <google/protobuf/util/time_util.h>
#include <xxhash.h>

#include "formats/netflow/ingest/assembler.h"
#include "formats/records/codec.h"
#include "plumbing/base/log.h"

namespace ripplemap::netflow {
namespace {

constexpr SpanId kPauseSpans = kLongestPause / kSpanLength + 1;

// The pieces of a span count up from the run's lowest boot. The notes of its finishers count down, from the
// one below that of the note with which a run ends itself.
constexpr uint64_t kMostFinishers = ~kBitsOfRun / 2;

bool IsAFinishers(const IntakeBatch& batch) {
  const uint64_t place = ~batch.boot & ~kBitsOfRun;
  return place > 0 && place <= kMostFinishers;
}

// Of those that the run wrote itself.
std::optional<pb::IntakeNote> LastNote(IntakeStore& store, uint64_t run, SpanId last) {
  for (SpanId end = last + 1;; end -= kPauseSpans) {
    std::vector<IntakeBatch> batches = BatchesOf(store, run, kBitsOfRun, end - kPauseSpans, end);
    if (batches.empty()) return std::nullopt;
    std::erase_if(batches, IsAFinishers);
    std::ranges::reverse(batches);
    for (const IntakeBatch& batch : batches) {
      if (std::optional<pb::IntakeNote> note = ReadNote(store, batch)) return note;
    }
  }
}

// The span of the run's last piece in the direction of `sign`.
SpanId EndOfRun(IntakeStore& store, uint64_t run, SpanId from, int sign) {
  while (true) {
    const SpanId first = sign > 0 ? from + 1 : from - kPauseSpans;
    const std::vector<IntakeBatch> more = BatchesOf(store, run, kBitsOfRun, first, first + kPauseSpans);
    if (more.empty()) return from;
    from = (sign > 0 ? more.back() : more.front()).span;
  }
}

uint64_t HashOf(const std::vector<IntakeBatch>& batches) {
  uint64_t hash = 0;
  for (const IntakeBatch& batch : batches) {
    const std::array<uint64_t, 3> name = {static_cast<uint64_t>(batch.span), batch.boot, batch.index};
    hash = XXH3_64bits_withSeed(name.data(), sizeof name, hash);
  }
  return hash;
}

// Whether a batch is missing before a later one of its piece.
bool HasHoles(const std::vector<IntakeBatch>& batches) {
  IntakeBatch expected;
  return std::ranges::any_of(batches, [&](const IntakeBatch& batch) {
    return std::exchange(expected, {batch.span, batch.boot, batch.index + 1}) != batch && batch.index > 0;
  });
}

// What a run has left to do.
struct Remains {
  std::optional<pb::IntakeNote> note;
  std::vector<IntakeBatch> batches;  // its own
  size_t finishers = 0;              // that found other batches
};

std::optional<Remains> FindRemains(IntakeStore& store, uint64_t run, SpanId last) {
  Remains remains = {.note = LastNote(store, run, last)};
  const SpanId first = remains.note ? remains.note->judged_before() : EndOfRun(store, run, last, -1);
  if (first > last) return std::nullopt;
  std::vector<IntakeBatch> finishers;
  for (const IntakeBatch& batch : BatchesOf(store, run, kBitsOfRun, first, last + 1))
    (IsAFinishers(batch) ? finishers : remains.batches).push_back(batch);
  if (remains.batches.empty()) return std::nullopt;
  for (const IntakeBatch& batch : finishers) {
    if (ReadNote(store, batch).value_or(pb::IntakeNote()).finished() == HashOf(remains.batches))
      return std::nullopt;
  }
  remains.finishers = finishers.size();
  return remains;
}

// A batch that is not found leaves the list, so the run is judged again if it turns up.
void Shelve(IntakeStore& store, std::vector<IntakeBatch>& batches, Shelf& shelf) {
  std::erase_if(batches, [&](const IntakeBatch& batch) {
    const std::optional<std::string> rows = batch.index == 0 ? "" : store.Read(batch);
    if (!rows) return true;
    shelf.Put(batch, SplitFlowRows(*rows),
              std::make_shared<const std::string>(EncodeIntakeBatch(batch, *rows)));
    return false;
  });
}

// A flow belongs to the host that had its address then, whatever has been applied since.
void FollowCatalogs(std::vector<pb::Catalog> catalogs, Micros run_ended, Assembler& assembler) {
  for (pb::Catalog& catalog : catalogs) {
    const Micros applied = google::protobuf::util::TimeUtil::TimestampToMicroseconds(catalog.applied());
    if (assembler.has_catalog() && applied > run_ended) return;
    assembler.SetCatalog(std::make_shared<const Catalog>(std::move(catalog)), std::min(applied, run_ended));
  }
}

// Judges the flows on the shelf, which must have some, and puts what they show into `done`.
void JudgeShelf(const RunJudge& judge, const pb::IntakeNote& note, uint64_t run, SpanId last, Shelf& shelf,
                pb::IntakeNote& done) {
  std::vector<pb::Catalog> catalogs = judge.catalogs();
  Metrics unshown;
  Drops drops(unshown);
  std::deque<Exporter> exporters = MakeExporters(note.config(), {}, unshown, drops);
  for (Exporter& exporter : exporters)
    exporter.BeginAt(SpanStart(std::max(note.judged_before(), note.sealed_before() - 2)));
  const auto all_drops = [&] {
    for (Exporter& exporter : exporters) exporter.PassOnDrops();
    return drops.All();
  };
  const Micros stored_until = note.assembled_until_us() - Checkpoint::kUnsealedSpans * kSpanLength;
  std::optional<Assembler> assembler;
  const auto keep_new = [&](std::string batch) {
    if (assembler->time() > stored_until || CheckHead(batch).header.piece.span >= note.sealed_before())
      judge.sink(std::move(batch));
  };
  assembler.emplace(note.config(), Assembler::Parts{exporters, shelf, unshown, drops, keep_new},
                    judge.collector_ports, run, SpanStart(shelf.FirstDue().value_or(last)));
  assembler->Inherit(RecallLegacy(judge.store, note.config(), run, last));
  FollowCatalogs(std::move(catalogs), SpanStart(last + 1), *assembler);

  // Its time follows the run's, so that each span is sealed when the run would have sealed it.
  Drops::Counts counted{};
  assembler->StopWatching();
  while (assembler->time() + kSpanLength <= note.assembled_until_us()) {
    assembler->Advance(SpanStart(SpanOf(note.assembled_until_us())));
    if (SpanOf(assembler->time()) < SpanOf(note.assembled_until_us())) counted = all_drops();
  }
  while (assembler->FinishSome()) judge.await_room();

  const Drops::Counts total = all_drops();
  for (size_t cause = 0; cause < kDropCauses; ++cause)
    judge.count(static_cast<Drop>(cause), total[cause] - counted[cause]);
  assembler->servers().TakeNews(*done.mutable_servers());
  *done.mutable_config() = note.config();
  for (size_t i = 0; i < exporters.size(); ++i) {
    if (exporters[i].shows_answers()) done.add_showing_answers(i);
  }
  judge.bequeath(done, std::move(assembler->parts()));
}

}  // namespace

SpanId LastSpanOfRun(IntakeStore& store, uint64_t run, SpanId from) { return EndOfRun(store, run, from, +1); }

std::optional<SpanId> FirstUnjudgedSpan(IntakeStore& store, uint64_t run, SpanId last) {
  const std::optional<Remains> remains = FindRemains(store, run, last);
  if (!remains) return std::nullopt;
  return std::max(remains->batches.front().span - SpanOf(Exporter::kLongestDelay),
                  remains->note ? remains->note->sealed_before() : 0);
}

size_t FinishRun(const RunJudge& judge, uint64_t run, SpanId last) {
  std::optional<Remains> remains = FindRemains(judge.store, run, last);
  if (!remains) return 0;
  Shelf shelf(judge.store);
  const size_t listed = remains->batches.size();
  Shelve(judge.store, remains->batches, shelf);
  const size_t flows = shelf.flows();
  pb::IntakeNote done;
  done.set_finished(HashOf(remains->batches));
  if (!remains->note) {
    // The flows name their exporters by position, and only a note tells which those are.
    LogWarning("exported flows have lost the note of their exporters", {{"span", last}});
    judge.count(Drop::kLostDisk, flows);
  } else if (shelf.FirstDue()) {
    JudgeShelf(judge, *remains->note, run, last, shelf, done);
  }
  if (remains->batches.size() < listed || HasHoles(remains->batches)) judge.count(Drop::kGapAtCrash, 1);
  judge.await_stored();
  judge.sink(EncodeLoneNote(done, last, (run | ~kBitsOfRun) - 1 - remains->finishers % kMostFinishers));
  judge.await_stored();
  return flows;
}

}  // namespace ripplemap::netflow
