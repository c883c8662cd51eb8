#include "formats/netflow/ingest/notes.h"

#include "formats/records/codec.h"
#include "formats/records/intake_host.h"

namespace ripplemap::netflow {

std::string EncodeIntakeBatch(const IntakeBatch& batch, std::string content, bool last) {
  return EncodeBatch({.header = {.piece = {batch.span, std::string(kIntakeHost), batch.boot},
                                 .index = batch.index,
                                 .source = Source::kExporter,
                                 .seal = last ? std::optional(Seal()) : std::nullopt},
                      .notes = std::move(content)});
}

std::string EncodeLoneNote(pb::IntakeNote note, SpanId span, uint64_t boot) {
  note.set_format(kNoteFormat);
  return EncodeIntakeBatch({span, boot}, note.SerializeAsString(), /*last=*/true);
}

std::string EncodeEndOfRun(uint64_t run, SpanId last, pb::IntakeNote note) {
  note.set_judged_before(kMaxSpan);
  return EncodeLoneNote(std::move(note), last, run | ~kBitsOfRun);
}

std::vector<IntakeBatch> BatchesOf(IntakeStore& store, uint64_t run, uint64_t bits, SpanId first,
                                   SpanId end) {
  std::vector<IntakeBatch> batches = store.List(std::max<SpanId>(first, 0), end);
  std::erase_if(batches, [&](const IntakeBatch& batch) { return ((batch.boot ^ run) & bits) != 0; });
  return batches;
}

std::optional<pb::IntakeNote> ReadNote(IntakeStore& store, const IntakeBatch& batch) {
  const std::optional<std::string> content = batch.index == 0 ? store.Read(batch) : std::nullopt;
  if (!content) return std::nullopt;
  pb::IntakeNote note;
  if (!note.ParseFromString(*content) || note.format() != kNoteFormat)
    throw Error("stored flows have an unknown format");
  return note;
}

}  // namespace ripplemap::netflow
