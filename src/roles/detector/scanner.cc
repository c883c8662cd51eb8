#include "roles/detector/scanner.h"

#include <algorithm>

#include "formats/records/seal_time.h"

namespace ripplemap::detector {

Scanner::Scanner(const Sites& sites, Workload& workload, const Clock& clock, Metrics& metrics, size_t cores,
                 std::function<void()> on_reports)
    : sites_(sites),
      workload_(workload),
      clock_(clock),
      metrics_(metrics),
      on_reports_(std::move(on_reports)),
      budget_(cores) {}

// Hosts that did not seal the span before are not waited for. It goes by the collectors' counts of seals
// alone, since it is asked up to ten times a second.
bool Scanner::IsSealedEverywhere(SpanId span) const {
  std::vector<Window> windows;
  for (const auto& [name, site] : sites_) windows.push_back({name, site.get(), span - 1, span + 1});
  ListAll(windows);
  bool any = false;
  for (Window& window : windows) {
    if (!window.listing) continue;
    std::map<SpanId, uint32_t>& seals = window.listing->seals;
    if (seals[span] < seals[span - 1]) return false;
    any = any || seals[span] > 0;
  }
  return any;
}

// Only the collectors know of records far back, as after a long outage or from a host whose clock is slow.
void Scanner::SearchAgain(SpanId newest) {
  workload_.ForgetSearches();
  const Workload::View view = workload_.view();
  for (const auto& [name, site] : sites_) {
    std::map<std::string, const Workload::Cursor*> behind;
    for (const Workload::Cursor& cursor : view.cursors) {
      const pb::Catalog::Host& host = view.catalog->host(cursor.host);
      if (host.site() == name && cursor.next < newest - Pass::kWindowSpans) behind[host.name()] = &cursor;
    }
    if (behind.empty()) continue;
    for (const pb::AgentState& agent : site->Agents()) {
      const auto found = behind.find(agent.host());
      if (found != behind.end() && agent.last_sealed_span() > 0)
        workload_.NoteRecorded(*found->second, std::min(agent.last_sealed_span(), newest));
    }
  }
}

Micros Scanner::AgeOf(SpanId span) const { return span == kMaxSpan ? 0 : clock_.Now() - SpanStart(span + 1); }

Micros Scanner::lag() const {
  return std::max<Micros>({lag_, AgeOf(unread_), clock_.Steady() - busy_since_});
}

void Scanner::Step(const std::stop_token& stop) {
  busy_since_ = clock_.Steady();
  Scan(stop);
  busy_since_ = kIdle;
}

void Scanner::Scan(const std::stop_token& stop) {
  const Micros now = clock_.Now();
  SpanId newest = std::min(SpanOf(now - kSealGrace - kSealSpread) - 1, workload_.LastNamed());
  if (newest != scanned_ && now - SpanStart(newest + 1) < kLongestWait && !IsSealedEverywhere(newest))
    --newest;
  if (newest == scanned_ && !behind_) return;
  // Once a minute, silent hosts are searched for all the way back, in case their spans have come very late.
  if (newest / Pass::kWindowSpans != scanned_ / Pass::kWindowSpans) SearchAgain(newest);
  if (newest != scanned_) workload_.ForgetSearchesOfLiveHosts();
  Workload::View view = workload_.view();
  const SpanId held_back = view.held_back;
  if (view.cursors.empty()) {
    unread_ = held_back;
    lag_ = 0;
    shed_ = 0;
    owed_.clear();
    metrics_.SetProblem("records", "");  // any was with hosts that are another detector's now
    metrics_.SetOutsideProblem("listing", "");
    return;
  }
  scanned_ = newest;

  Pass pass(sites_, workload_, std::move(view), newest, budget_, clock_, metrics_);
  const Pass::Owed owed = pass.CarryOwed(owed_);
  const SpanId unread = std::min(held_back, owed.unread);
  bool paid = false;
  pass.Analyze(stop, [&](SpanId span) {
    if (span >= owed.backlog) {
      lag_ = std::exchange(paid, true) ? std::max(AgeOf(span), lag_.load()) : AgeOf(owed.backlog);
      unread_ = unread;
    }
    busy_since_ = clock_.Steady();
    on_reports_();
  });
  if (stop.stop_requested()) return;
  if (!paid) lag_ = AgeOf(owed.backlog);
  shed_ = 1 - pass.share();
  unread_ = unread;
  behind_ = pass.Finish();
  metrics_.SetProblem("records", pass.Failure());
  metrics_.SetOutsideProblem("listing", pass.ListingFailure());
}

}  // namespace ripplemap::detector
