#include "roles/collector/exports/ended_runs.h"

#include <absl/strings/numbers.h>

#include "formats/netflow/ingest/ended_run.h"
#include "formats/records/export_boot.h"
#include "formats/records/intake_host.h"

namespace ripplemap {
namespace {

constexpr SpanId kMinuteSpans = kMinute / kSpanLength;
// The file is saved this seldom, and stays this far behind for the sake of batches on their way.
constexpr SpanId kSpansBetweenSaves = 10 * kMinuteSpans;
// A run that goes on stores a batch in each span.
constexpr Micros kOddSilence = kSpanLength + 2 * kSecond;

}  // namespace

// Without the file, the whole disk is searched.
SpanId EndedRuns::LoadFirstUnfinished() const try {
  SpanId span = 0;
  return absl::SimpleAtoi(file_.Load().value_or(""), &span) ? std::clamp<SpanId>(span, 0, kMaxSpan) : 0;
} catch (const Error&) {
  return 0;
}

SpanId EndedRuns::Search(SpanId minute) {
  pb::ListRequest request;
  request.set_first_span(minute);
  request.set_end_span(minute + kMinuteSpans);
  request.mutable_only()->add_names(std::string(kIntakeHost));
  const pb::Inventory inventory = parts_.list_own(request);
  for (const pb::Piece& piece : inventory.pieces()) {
    if (((piece.boot() ^ own_run_) & netflow::kBitsOfProcess) == 0) continue;
    Run& run = runs_[piece.boot() & netflow::kBitsOfRun];
    if (piece.span() > run.last) run = {piece.span(), parts_.clock.Steady()};
  }
  return inventory.next_span();
}

bool EndedRuns::HasBeenSilent(uint64_t id, const Run& run, Micros time) const {
  return ((id ^ own_run_) & kBitsOfLog) == 0 || parts_.clock.Steady() - run.heard_at >= time;
}

void EndedRuns::Examine(uint64_t id, Run& run) {
  if (!HasBeenSilent(id, run, std::min(kOddSilence, patience_))) return;
  // Its copies may go to other collectors now.
  if (const SpanId last = netflow::LastSpanOfRun(parts_.site, id, run.last); last > run.last)
    run = {last, parts_.clock.Steady()};
  if (!HasBeenSilent(id, run, std::min(kOddSilence, patience_))) return;
  run.unjudged = netflow::FirstUnjudgedSpan(parts_.site, id, run.last);
  run.finished = !run.unjudged;
}

void EndedRuns::Finish(uint64_t id, Run& run) {
  if (!run.unjudged || !HasBeenSilent(id, run, patience_)) return;
  parts_.finish(id, run.last);
  run.unjudged.reset();
  run.finished = true;
}

void EndedRuns::Report() const {
  std::optional<SpanId> first;
  for (const auto& [id, run] : runs_) {
    if (run.unjudged) first = std::min(first.value_or(kMaxSpan), *run.unjudged);
  }
  parts_.report(first);
}

void EndedRuns::Step() {
  if (!saved_) unsearched_ = saved_.emplace(LoadFirstUnfinished()) / kMinuteSpans * kMinuteSpans;
  while (unsearched_ < kMaxSpan) unsearched_ = Search(unsearched_);
  const Micros now = SystemClock().Steady();
  pb::ListRequest changes;
  changes.set_changed_within_us(now - searched_at_ + kSecond);
  const pb::Inventory changed = parts_.list_own(changes);
  for (const SpanId minute : changed.changed_minutes()) Search(minute);
  searched_at_ = now;

  std::string failure;
  for (const auto job : {&EndedRuns::Examine, &EndedRuns::Finish}) {
    for (auto& [id, run] : runs_) {
      try {
        if (!run.finished) (this->*job)(id, run);
      } catch (const std::exception& error) {
        failure = error.what();  // one run must not hold up the others
      }
    }
    Report();
  }
  SpanId first_unfinished = SpanOf(parts_.clock.Now()) - kSpansBetweenSaves;
  for (const auto& [id, run] : runs_) {
    if (!run.finished) first_unfinished = std::min(first_unfinished, run.last);
  }
  std::erase_if(runs_, [&](const auto& entry) {
    return entry.second.finished && parts_.clock.Steady() - entry.second.heard_at > kDay;
  });
  if (first_unfinished < *saved_ || first_unfinished >= *saved_ + kSpansBetweenSaves) {
    file_.Save(std::to_string(first_unfinished));
    saved_ = first_unfinished;
  }
  if (!failure.empty()) throw Error("{}", failure);
}

}  // namespace ripplemap
