#include "formats/netflow/ingest/intake.h"

#include <netinet/in.h>

#include "formats/records/codec.h"
#include "formats/records/export_boot.h"
#include "formats/records/intake_host.h"

namespace ripplemap::netflow {
namespace {

constexpr size_t kBatchBytes = kMaxBatchBytes / 4;
// Shorter parts share a batch, since its name and checksums take about 100 bytes for the whole retention.
constexpr size_t kSharedBytes = 4096;

}  // namespace

std::string EncodeIntakeBatch(const IntakeBatch& batch, std::string content, bool last) {
  return EncodeBatch({.header = {.piece = {batch.span, std::string(kIntakeHost), batch.boot},
                                 .index = batch.index,
                                 .source = Source::kExporter,
                                 .seal = last ? std::optional(Seal()) : std::nullopt},
                      .notes = std::move(content)});
}

Intake::Intake(const pb::FlowExports& config, std::deque<Exporter>& exporters, Shelf& shelf, uint64_t run,
               Micros now, Sink sink)
    : exporters_(exporters),
      shelf_(shelf),
      sink_(std::move(sink)),
      judged_before_(SpanOf(now)),
      next_{.span = SpanOf(now), .boot = run & kBitsOfRun} {
  note_.set_format(kNoteFormat);
  *note_.mutable_config() = config;
}

void Intake::Receive(size_t exporter, Session session, std::string_view message, Micros now, bool has_room) {
  exporters_[exporter].Receive(session, message, now, flows_);
  if (!has_room && !flows_.empty()) return exporters_[exporter].NoteDropped(flows_.size(), now);
  for (const Flow& flow : flows_) Add(exporter, flow, now);
}

// A flow is due in the span in which the exporter's delay has passed since its own span began. It is then
// judged before that span is sealed, and before the span ahead of that is, whose seal looks forward.
void Intake::Add(size_t exporter, const Flow& flow, Micros now) {
  Exporter& source = exporters_[exporter];
  if (flow.protocol != IPPROTO_TCP && flow.protocol != IPPROTO_UDP) return source.Count(Drop::kOtherProtocol);
  // It is a fragment, or the cut-down copy with which a hold is timed.
  if (flow.source_port == 0 && flow.destination_port == 0) return source.Count(Drop::kNoConnection);
  const Micros start = flow.start.value_or(now);
  if (start > now + Exporter::kClockTolerance) return source.Count(Drop::kFutureStart);
  const Micros earliest = std::min(start, flow.reverse_start.value_or(start));
  const SpanId due = std::max(SpanOf(earliest) + source.delay() / kSpanLength, SpanOf(now));
  FlowRowWriter& rows = rows_[due];
  rows.Add(exporter, now, flow);
  if (rows.bytes() >= kBatchBytes) SendRows(std::array{rows.Take(due)}, now);
}

// No flow goes into a piece of a span before its arrival.
void Intake::OpenPiece(Micros now) {
  const uint64_t run = next_.boot & kBitsOfRun;
  const IntakeBatch next =
      now < SpanStart(next_.span) - kMinute
          ? IntakeBatch{SpanOf(now), WithBitsOf(run, kBitsOfProcess, run + ~kBitsOfRun + 1)}
      : SpanOf(now) > next_.span            ? IntakeBatch{SpanOf(now), run}
      : next_.index == kMaxPieceBatches - 1 ? IntakeBatch{next_.span, next_.boot + 1}
                                            : next_;
  if (next != next_ && next_.index > 0) Send("", /*last=*/true);
  next_ = next;
  if (next_.index > 0) return;
  note_.set_judged_before(std::min(judged_before_.load(), next_.span));
  for (int i = 0; i < note_.config().exporters_size(); ++i)
    note_.mutable_config()->mutable_exporters(i)->set_delay_seconds((exporters_[i].delay() + kSecond - 1) /
                                                                    kSecond);
  Send(note_.SerializeAsString());
}

std::shared_ptr<const std::string> Intake::Send(std::string content, bool last) {
  auto batch = std::make_shared<const std::string>(EncodeIntakeBatch(next_, std::move(content), last));
  ++next_.index;
  sink_(batch);
  return batch;
}

void Intake::SendRows(std::span<const std::string> parts, Micros now) {
  if (parts.empty()) return;
  OpenPiece(now);
  const IntakeBatch batch = next_;
  shelf_.Put(batch, parts, Send(JoinFlowRows(parts)));
}

void Intake::Advance(Micros now) {
  OpenPiece(now);
  std::erase_if(rows_, [](const auto& entry) { return entry.second.flows() == 0; });
  std::vector<std::string> shared;
  size_t shared_bytes = 0;
  for (auto& [due, rows] : rows_) {
    if (rows.bytes() >= kSharedBytes) {
      SendRows(std::array{rows.Take(due)}, now);
    } else if ((shared_bytes += shared.emplace_back(rows.Take(due)).size()) >= kSharedBytes) {
      SendRows(std::exchange(shared, {}), now);
      shared_bytes = 0;
    }
  }
  SendRows(shared, now);
  const bool maintains = std::abs(now - maintained_at_) >= kSecond;
  if (maintains) maintained_at_ = now;
  for (Exporter& exporter : exporters_) {
    exporter.CountLosses(now);
    if (maintains) exporter.Maintain(now);
  }
}

IntakeBatch Intake::Close(Micros now) {
  for (Exporter& exporter : exporters_) exporter.Settle();
  maintained_at_ = 0;
  Advance(now);
  Send("", /*last=*/true);
  return next_;
}

}  // namespace ripplemap::netflow
