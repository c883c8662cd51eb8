#include "roles/collector/server/thinner.h"

#include <algorithm>

#include "formats/netflow/ingest/intake.h"
#include "formats/records/intake_host.h"
#include "formats/records/thinned.h"
#include "plumbing/base/clock.h"
#include "roles/collector/store/small_file.h"

namespace ripplemap {
namespace {

constexpr const char* kThinnedFile = "thinned";
constexpr uint32_t kFormat = 1;

}  // namespace

void LogThinner::Load(Micros now) {
  pb::ThinnedLogs file;
  saved_ = file.ParseFromString(LoadSmallFile(disk_, kThinnedFile).value_or("")) && file.format() == kFormat;
  first_ = saved_ ? file.first_segment() : SegmentOf(SpanOf(now)) + 1;
  if (!saved_) return;
  for (const auto& [id, bytes] : file.bytes()) thinned_[id].bytes = bytes;
}

void LogThinner::Save() {
  pb::ThinnedLogs file;
  file.set_format(kFormat);
  file.set_first_segment(*first_);
  for (const auto& [id, log] : thinned_) {
    if (log.unjudged.empty()) (*file.mutable_bytes())[id] = log.bytes;
  }
  SaveDurably(disk_, kThinnedFile, file.SerializeAsString());
  saved_ = true;
}

// A note tells of earlier spans, so those before the first log that needs one are of no use.
void LogThinner::ReadNotes(const LogSizes& logs) {
  const auto needs_notes = [&](const LogSizes::value_type& log) {
    return !IsThin(log.first, log.second) || !thinned_.at(log.first).unjudged.empty();
  };
  for (auto log = std::find_if(logs.lower_bound(*first_), logs.end(), needs_notes); log != logs.end();
       ++log) {
    if (searched_[log->first] == log->second) continue;
    pb::ListRequest request;
    request.set_first_span(FirstSpanOf(log->first));
    request.set_end_span(FirstSpanOf(log->first + 1));
    request.mutable_only()->add_names(std::string(kIntakeHost));
    const pb::Inventory inventory = store_.List(request);
    for (const pb::Piece& piece : inventory.pieces()) {
      const std::optional<std::string> bytes = store_.Read({piece.span(), piece.host(), piece.boot()}, 0);
      pb::IntakeNote note;
      if (!bytes || !note.ParseFromString(TakeApartBatch(*bytes).notes) ||
          note.format() != netflow::kNoteFormat)
        continue;
      SpanId& before = judged_before_[piece.boot() & netflow::kBitsOfRun];
      before = std::max(before, note.judged_before());
    }
    searched_[log->first] = log->second;
  }
}

bool LogThinner::IsJudged(uint64_t run, SpanId span) const {
  const auto found = judged_before_.find(run);
  return found != judged_before_.end() && span < found->second;
}

bool LogThinner::IsThin(SegmentId id, uint64_t bytes) const {
  const auto found = thinned_.find(id);
  return found != thinned_.end() && found->second.bytes == bytes &&
         std::ranges::none_of(found->second.unjudged,
                              [&](const auto& entry) { return IsJudged(entry.first, entry.second); });
}

std::optional<std::string> LogThinner::Thin(const std::string& batch, SpanByRun& unjudged) const try {
  const BatchSummary summary = CheckHead(batch);
  const BatchHeader& header = summary.header;
  if (header.piece.host != kIntakeHost) return ThinBatch(batch);
  if (header.index == 0 || header.seal) return std::nullopt;
  const uint64_t run = header.piece.boot & netflow::kBitsOfRun;
  if (IsJudged(run, header.piece.span))
    return netflow::EncodeIntakeBatch({header.piece.span, header.piece.boot, header.index}, "");
  unjudged[run] = std::max(unjudged[run], header.piece.span);
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;  // its checksums are right, so that is how its source made it
}

void LogThinner::Step(Micros now, Micros message_retention, const std::stop_token& stop) {
  if (!first_) Load(now);
  const LogSizes logs = store_.Segments();
  std::erase_if(thinned_, [&](const auto& entry) { return !logs.contains(entry.first); });
  std::erase_if(searched_, [&](const auto& entry) { return !logs.contains(entry.first); });
  ReadNotes(logs);
  // It rests as long as it works, so that a backlog of logs leaves the disk to the agents.
  Micros rested_at = SystemClock().Steady();
  const auto rest = [&] {
    const bool goes_on = SleepFor(SystemClock().Steady() - rested_at, stop);
    rested_at = SystemClock().Steady();
    return goes_on;
  };
  std::string failure;
  for (const auto& [id, bytes] : logs) {
    if (id >= FirstKeptSegment(now, message_retention) || stop.stop_requested()) break;
    if (id < *first_ || IsThin(id, bytes) || store_.UnchangedFor(id) < message_retention) continue;
    SpanByRun unjudged;
    try {
      const std::optional<uint64_t> left = store_.Rewrite(
          id, bytes, [&](const std::string& batch) { return Thin(batch, unjudged); }, rest);
      if (!left) continue;
      thinned_[id] = {*left, std::move(unjudged)};
      saved_ = false;
    } catch (const Error& error) {
      failure = error.what();
    }
  }
  if (!thinned_.empty()) thinned_end_ = FirstSpanOf(thinned_.rbegin()->first + 1);
  if (!saved_) Save();
  if (!failure.empty()) throw Error("{}", failure);
}

}  // namespace ripplemap
