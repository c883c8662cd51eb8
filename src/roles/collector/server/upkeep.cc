#include "roles/collector/server/upkeep.h"

#include <algorithm>
#include <utility>

#include "plumbing/base/file.h"
#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

constexpr Micros kWatchPeriod = 300 * kMillisecond;
constexpr Micros kRestorePeriod = 500 * kMillisecond;
constexpr Micros kMaintainPeriod = 3 * kSecond;
constexpr Micros kRereadPeriod = 2 * kSecond;
constexpr Micros kLedgerPeriod = 2 * kSecond;
constexpr Micros kGenerationPeriod = 2 * kSecond;  // each costs every collector a sync
constexpr uint64_t kLooksPerWholeLedger = kMinute / kWatchPeriod;
constexpr SpanId kNewSpans = 3;
// Asking every peer costs the square of a site's size, so a large site does it less often while all is well.
// Agents and second copies leave a failed collector without waiting for that.
constexpr size_t kPeersPerPeriod = 2;
constexpr size_t kMostPeriodsPerLook = 10;
constexpr Micros kScrubPeriod = kHour;
constexpr size_t kScrubBytesPerSecond = 64 * kMebibyte;

}  // namespace

Upkeep::Upkeep(const Parts& parts, Micros retention, const std::function<void()>& report)
    : parts_(parts), retention_(retention) {
  tasks_.emplace_back(kWatchPeriod, [this, report](const std::stop_token&) {
    WatchPeers();
    WatchDisk();
    report();
  });
  tasks_.emplace_back(kWatchPeriod, [this](const std::stop_token&) {
    parts_.sharers.Save(parts_.view.sharers());
    parts_.overruns.Save();
  });
  tasks_.emplace_back(kRestorePeriod, [this](const std::stop_token& stop) { parts_.restorer.Pass(stop); });
  tasks_.emplace_back(kMaintainPeriod, [this](const std::stop_token&) {
    parts_.store.Maintain();
    Expire();
  });
  tasks_.emplace_back(kMaintainPeriod, [this](const std::stop_token& stop) { Thin(stop); });
  tasks_.emplace_back(kRereadPeriod, [this](const std::stop_token& stop) {
    parts_.store.Reread([&] { return !stop.stop_requested(); });
  });
  tasks_.emplace_back(kLedgerPeriod, [this](const std::stop_token&) { CountNewBatches(); });
  tasks_.emplace_back(kGenerationPeriod, [this](const std::stop_token&) {
    parts_.view.NoteStored(parts_.store.counters().batches, parts_.store.epoch());
  });
  tasks_.emplace_back(kScrubPeriod, [this](const std::stop_token& stop) { Scrub(stop); });
}

// The ledgers and overruns come first, so that a collector that has caught up knows what it missed.
void Upkeep::WatchPeers() {
  const uint64_t epoch = parts_.store.epoch();
  const bool with_ledger = looks_++ % kLooksPerWholeLedger == 0 || !parts_.view.RestoredFor(epoch);
  if (looks_to_skip_ > 0 && !with_ledger && parts_.restorer.Settled()) {
    --looks_to_skip_;
    return;
  }
  pb::StateRequest request;
  request.mutable_caller()->set_name(parts_.view.own_name());
  request.mutable_caller()->set_epoch(epoch);
  request.set_with_ledger(with_ledger);
  request.set_ledger_from_span(SpanOf(parts_.clock.Now()) - kNewSpans - 1);
  std::vector<CollectorStatus> statuses = parts_.peers.Collectors(request);
  const bool calm = std::ranges::all_of(statuses, [](const CollectorStatus& peer) {
    return peer.state.caught_up() && peer.state.settled() && peer.state.refusal().empty();
  });
  looks_to_skip_ =
      calm ? std::clamp<size_t>(statuses.size() / kPeersPerPeriod, 1, kMostPeriodsPerLook) - 1 : 0;
  const auto answers = [](const CollectorStatus& peer) { return peer.error.empty(); };
  collectors_ = 1 + std::ranges::count_if(statuses, answers);
  turn_ = std::ranges::count_if(statuses, [&](const CollectorStatus& peer) {
    return answers(peer) && peer.name < parts_.view.own_name();
  });
  for (CollectorStatus& peer : statuses) {
    parts_.ledger.Learn(peer.state.ledger());
    parts_.ledger.NoteDoubt(peer.state.doubted_end_span());
    peer.state.clear_ledger();
  }
  if (with_ledger) {
    parts_.peers.Agents(&parts_.overruns);
  }
  parts_.view.Update(statuses, epoch, parts_.clock.Steady(), [this] {
    if (std::exchange(double_loss_noted_, true)) return;
    LogError("this disk and another machine's were lost or put back at once, so records may be missing");
    parts_.ledger.NoteDoubt(SpanOf(parts_.clock.Now()) + 1);
  });
}

// It counts looks rather than time, so a process that was frozen doesn't blame its disk.
void Upkeep::WatchDisk() {
  const uint64_t steps = parts_.store.upkeep_steps();
  looks_without_upkeep_ = std::exchange(upkeep_steps_, steps) == steps ? looks_without_upkeep_ + 1 : 0;
  looks_while_stalled_ = parts_.writes_are_stalled() ? looks_while_stalled_ + 1 : 0;
  const Micros stuck_for =
      std::max(looks_without_upkeep_ * kWatchPeriod - kMaintainPeriod, looks_while_stalled_ * kWatchPeriod);
  parts_.store.SetHung(stuck_for > parts_.view.gone_after());
}

// What the site keeps for longer than this collector does must first have two copies elsewhere.
void Upkeep::Expire() {
  const std::optional<PeerView::Survey> survey = parts_.view.TakeSurvey();
  if (!survey) return;
  const Micros now = parts_.view.AgreedTime(parts_.clock.Now());
  parts_.ledger.NoteExpired(FirstSpanOf(FirstKeptSegment(now, survey->site_retention)), now);
  const bool handed_over = parts_.restorer.Settled() && parts_.view.RestoredFor(parts_.store.epoch());
  SegmentId first = FirstKeptSegment(now, std::max(retention_, survey->site_retention));
  if (handed_over)
    first = std::max(first, FirstKeptSegment(std::min(now, parts_.restorer.passed_at()), retention_));
  parts_.store.Expire(FirstSpanOf(first), now);
}

void Upkeep::Thin(const std::stop_token& stop) try {
  if (const Micros now = parts_.view.AgreedTime(parts_.clock.Now()); now > 0)
    parts_.thinner.Step(now, parts_.view.MessageRetention(), stop);
  thinning_failure_.clear();
} catch (const Error& error) {
  if (std::exchange(thinning_failure_, error.what()) != error.what())
    LogWarning("old records can't be thinned yet, and take more room", {{"cause", error.what()}});
}

// Counting takes a listing of the whole site, so the collectors take turns, and learn the counts from each
// other's states. The restorer counts the rest, once their minute has stopped growing.
void Upkeep::CountNewBatches() {
  const Micros now = parts_.clock.Now();
  const int64_t round = (now / kLedgerPeriod - turn_) / collectors_;
  pb::ListRequest request;
  request.set_end_span(SpanOf(now) + 1);
  request.set_first_span(request.end_span() - kNewSpans);
  try {
    if (std::exchange(counted_round_, round) != round) {
      parts_.ledger.Count(parts_.store.List(request),
                          parts_.peers.List(request.first_span(), request.end_span()));
    }
    parts_.ledger.Save();
  } catch (const Error& error) {
    LogDebug("the ledger is out of date", {{"cause", error.what()}});  // the node's health names the cause
  }
}

void Upkeep::Scrub(const std::stop_token& stop) {
  size_t unpaid = 0;
  const auto pace = [&](size_t bytes) {
    unpaid += bytes;
    return unpaid < kMebibyte || SleepFor(std::exchange(unpaid, 0) * kSecond / kScrubBytesPerSecond, stop);
  };
  const std::map<SegmentId, uint64_t> segments = parts_.store.Segments();
  for (auto item = segments.rbegin(); item != segments.rend() && !stop.stop_requested(); ++item) {
    parts_.store.Scrub(item->first, pace);
  }
}

}  // namespace ripplemap
