#include "formats/netflow/ingest/legacy.h"

#include "formats/netflow/decode/decoder.h"
#include "formats/netflow/ingest/notes.h"
#include "formats/records/export_boot.h"

namespace ripplemap::netflow {
namespace {

static_assert(KnownServers::kMemory >= kDescriptionLife, "for which a set waits at most");

// For each exporter of `from` that `to` has too, its position in both.
std::map<int64_t, int> MatchExporters(const pb::FlowExports& from, const pb::FlowExports& to) {
  std::map<std::optional<Address>, size_t> by_address;
  for (int i = 0; i < to.exporters_size(); ++i)
    by_address.emplace(Address::Parse(to.exporters(i).address()), i);
  std::map<int64_t, int> positions;
  for (int i = 0; i < from.exporters_size(); ++i) {
    const auto found = by_address.find(Address::Parse(from.exporters(i).address()));
    if (found != by_address.end()) positions.emplace(i, found->second);
  }
  return positions;
}

}  // namespace

void Legacy::Read(const pb::IntakeNote& note, const pb::FlowExports& config) {
  const std::map<int64_t, int> positions = MatchExporters(note.config(), config);
  for (const uint32_t exporter : note.showing_answers()) {
    const auto found = positions.find(exporter);
    if (found != positions.end() && note.config().exporters(static_cast<int>(exporter)).generation() ==
                                        config.exporters(found->second).generation())
      showing_answers.insert(found->second);
  }
  for (const pb::IntakeNote::Server& server : note.servers()) {
    if (positions.contains(server.exporter())) servers.Recall(positions.at(server.exporter()), server);
  }
  for (const pb::IntakeNote::WaitingSets& sets : note.waiting_sets()) {
    if (!positions.contains(sets.exporter())) continue;
    const size_t exporter = positions.at(sets.exporter());
    for (const pb::ExporterMemory::Set& set : sets.begun()) waiting_sets[{exporter, DigestOf(set)}] = set;
    for (const uint64_t digest : sets.ended()) waiting_sets.erase({exporter, digest});
  }
}

Legacy RecallLegacy(IntakeStore& store, const pb::FlowExports& config, uint64_t run, SpanId last) {
  Legacy legacy;
  const SpanId first = last - KnownServers::kMemory / kSpanLength;
  // A minute at a time, since a busy hour has too many batches to list at once.
  for (SpanId span = first; span <= last; span += kMinute / kSpanLength) {
    const SpanId end = std::min(span + kMinute / kSpanLength, last + 1);
    for (const IntakeBatch& batch : BatchesOf(store, run, kBitsOfLog, span, end)) {
      if (const std::optional<pb::IntakeNote> note = ReadNote(store, batch)) legacy.Read(*note, config);
    }
  }
  return legacy;
}

}  // namespace ripplemap::netflow
