#include "formats/netflow/ingest/intake.h"

#include <netinet/in.h>

#include "formats/records/codec.h"
#include "formats/records/export_boot.h"

namespace ripplemap::netflow {
namespace {

constexpr size_t kBatchBytes = kMaxBatchBytes / 4;
// Shorter parts share a batch, since its name and checksums take about 100 bytes for the whole retention.
constexpr size_t kSharedBytes = 4096;
// Of the places for a run's pieces in one span, waiting sets may take this many.
constexpr uint64_t kMostPiecesForSets = ~kBitsOfRun / 4;

}  // namespace

Intake::Intake(const pb::FlowExports& config, std::deque<Exporter>& exporters, Shelf& shelf, uint64_t run,
               Micros now, Sink sink)
    : exporters_(exporters),
      shelf_(shelf),
      sink_(std::move(sink)),
      config_(config),
      copier_(exporters),
      checkpoint_{.judged_before = SpanOf(now)},
      time_(now),
      first_span_(SpanOf(now)),
      next_{.span = SpanOf(now), .boot = run & kBitsOfRun} {
  shelf_.NoteTime(now);
}

void Intake::NoteJudged(const Checkpoint& checkpoint) {
  const absl::MutexLock lock(&mutex_);
  for (size_t step = std::exchange(checkpoint_, checkpoint).steps; step < checkpoint.steps; ++step) {
    sink_(std::make_shared<const std::string>(EncodeEndOfRun(ended_runs_[0].boot, ended_runs_[0].span)));
    ended_runs_.pop_front();
  }
}

void Intake::NoteServers(KnownServers& servers) {
  const absl::MutexLock lock(&mutex_);
  servers.TakeNews(servers_);
}

void Intake::FollowClock(Micros now) {
  if (std::abs(now - time_) <= kLongestPause) {
    time_ = std::max(time_, now);
    return;
  }
  Flush(time_);
  Send("", /*last=*/true);
  {
    const absl::MutexLock lock(&mutex_);
    ended_runs_.push_back(next_);
  }
  const uint64_t run = next_.boot & kBitsOfRun;
  next_ = {SpanOf(now), WithBitsOf(run, kBitsOfProcess, run + ~kBitsOfRun + 1)};
  first_span_ = next_.span;
  ++steps_;
  for (Exporter& exporter : exporters_) exporter.NoteStep(time_, now);
  shelf_.NoteStep({std::exchange(time_, now), now});
}

void Intake::Inherit(const Legacy& legacy, Micros now) {
  FollowClock(now);
  for (const auto& [key, set] : legacy.waiting_sets) {
    exporters_[key.first].Adopt(set, now, flows_);
    for (const Flow& flow : flows_) Add(key.first, flow, now);
  }
}

void Intake::Receive(size_t exporter, Session session, std::string_view message, Micros now, bool has_room) {
  FollowClock(now);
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

// The flows that arrived by `stored_until` must be stored.
pb::IntakeNote Intake::TakeNote(Micros now, Micros stored_until) {
  pb::IntakeNote note;
  note.set_format(kNoteFormat);
  for (int i = 0; i < config_.exporters_size(); ++i) {
    config_.mutable_exporters(i)->set_delay_seconds((exporters_[i].delay() + kSecond - 1) / kSecond);
    if (exporters_[i].shows_answers()) note.add_showing_answers(i);
  }
  *note.mutable_config() = config_;
  copier_.Fill(note, now, stored_until);

  absl::ReleasableMutexLock lock(&mutex_);
  note.mutable_servers()->Swap(&servers_);
  const Checkpoint checkpoint = checkpoint_;
  lock.Release();
  note.set_judged_before(first_span_);
  if (checkpoint.steps != steps_) return note;
  note.set_judged_before(std::min(checkpoint.judged_before, next_.span));
  note.set_sealed_before(checkpoint.sealed_before);
  note.set_assembled_until_us(checkpoint.assembled_until);
  return note;
}

// No flow goes into a piece of a span before its arrival.
void Intake::OpenPiece(Micros now, bool another) {
  const bool ends = next_.index == kMaxPieceBatches - 1 || (another && next_.index > 0);
  const IntakeBatch next = SpanOf(now) > next_.span ? IntakeBatch{SpanOf(now), next_.boot & kBitsOfRun}
                           : ends                   ? IntakeBatch{next_.span, next_.boot + 1}
                                                    : next_;
  if (next != next_ && next_.index > 0) Send("", /*last=*/true);
  next_ = next;
  if (next_.index == 0) Send(TakeNote(now, now - kSpanLength).SerializeAsString());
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

void Intake::Flush(Micros now) {
  OpenPiece(now, (next_.boot & ~kBitsOfRun) < kMostPiecesForSets && copier_.IsDue(now));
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
}

void Intake::Advance(Micros now) {
  FollowClock(now);
  Flush(now);
  const bool maintains = std::abs(now - maintained_at_) >= kSecond;
  if (maintains) maintained_at_ = now;
  for (Exporter& exporter : exporters_) {
    exporter.CountLosses(now);
    if (maintains) exporter.Maintain(now);
  }
  shelf_.NoteTime(now);
}

void Intake::Close(Micros now) {
  for (Exporter& exporter : exporters_) exporter.Settle();
  maintained_at_ = 0;
  Advance(now);
  Send("", /*last=*/true);
}

void Intake::End() {
  sink_(std::make_shared<const std::string>(EncodeEndOfRun(next_.boot, next_.span, TakeNote(time_, time_))));
}

}  // namespace ripplemap::netflow
