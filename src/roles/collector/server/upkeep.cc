#include "roles/collector/server/upkeep.h"

#include <malloc.h>

#include <algorithm>
#include <utility>

#include "plumbing/base/file.h"
#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

constexpr Micros kWatchPeriod = 300 * kMillisecond;
constexpr Micros kRestorePeriod = 500 * kMillisecond;
constexpr Micros kMaintainPeriod = 3 * kSecond;
constexpr Micros kLedgerPeriod = 2 * kSecond;
constexpr SpanId kNewSpans = 3;
constexpr Micros kTrimPeriod = 10 * kSecond;
constexpr Micros kScrubPeriod = kHour;
constexpr size_t kScrubBytesPerSecond = 64 * kMebibyte;

}  // namespace

Upkeep::Upkeep(const Parts& parts, Micros retention, const std::function<void()>& report)
    : parts_(parts), retention_(retention) {
  Every(kWatchPeriod, [this, report](const std::stop_token&) {
    const std::vector<CollectorStatus> statuses = parts_.peers.Collectors();
    parts_.view.Update(statuses, parts_.clock.Steady());
    report();
  });
  Every(kRestorePeriod, [this](const std::stop_token& stop) { parts_.restorer.Pass(FirstKept(), stop); });
  Every(kMaintainPeriod, [this](const std::stop_token&) {
    parts_.store.Expire(FirstKept());
    parts_.store.Maintain();
  });
  Every(kLedgerPeriod, [this](const std::stop_token&) { CountNewBatches(); });
  // Otherwise malloc keeps what the largest backlog so far has needed.
  Every(kTrimPeriod, [](const std::stop_token&) { malloc_trim(0); });
  Every(kScrubPeriod, [this](const std::stop_token& stop) { Scrub(stop); });
}

void Upkeep::Every(Micros period, const Repeater::Step& task) {
  tasks_.emplace_back(period, [task](const std::stop_token& stop) {
    try {
      task(stop);
    } catch (const Error& error) {
      LogError("upkeep failed", {{"cause", error.what()}});
    }
  });
}

SpanId Upkeep::FirstKept() const {
  const Micros now = parts_.view.AgreedTime(parts_.clock.Now());
  return SpanOf(std::max<Micros>(now - retention_, 0));
}

// The restorer counts the rest, once their minute has stopped growing.
void Upkeep::CountNewBatches() {
  pb::ListRequest request;
  request.set_end_span(SpanOf(parts_.clock.Now()) + 1);
  request.set_first_span(request.end_span() - kNewSpans);
  try {
    parts_.ledger.Count(parts_.store.List(request),
                        parts_.peers.List(request.first_span(), request.end_span()));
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
