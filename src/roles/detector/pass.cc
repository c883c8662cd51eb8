#include "roles/detector/pass.h"

#include <tbb/info.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "formats/records/thinned.h"
#include "plumbing/base/error.h"
#include "plumbing/base/log.h"
#include "plumbing/tasks/in_parallel.h"

namespace ripplemap::detector {
namespace {

constexpr size_t kShortestBacklog = 3;

// Long enough to pass over one incomplete span. Flow exporters report in bursts, up to a minute or so apart.
Micros ReadFor(const HostSpanCopies& copies) {
  constexpr Micros kWithAgent = 2 * kSpanLength + 2 * kSecond;
  constexpr Micros kWithExporter = 90 * kSecond;
  return copies.flows()->source == Source::kAgent ? kWithAgent : kWithExporter;
}

// Waits until one of the process's cores is free, and has it for its own lifetime.
class CoreTurn {
 public:
  CoreTurn() {
    std::unique_lock lock(mutex_);
    freed_.wait(lock, [] { return taken_ < tbb::info::default_concurrency(); });
    ++taken_;
  }
  ~CoreTurn() {
    const std::scoped_lock lock(mutex_);
    --taken_;
    freed_.notify_one();
  }
  CoreTurn(const CoreTurn&) = delete;
  CoreTurn& operator=(const CoreTurn&) = delete;

 private:
  static inline std::mutex mutex_;
  static inline std::condition_variable freed_;
  static inline int taken_ = 0;  // under the mutex
};

}  // namespace

Pass::Pass(const Sites& sites, Workload& workload, Workload::View view, SpanId newest, Metrics& metrics)
    : workload_(workload),
      catalog_(std::move(view.catalog)),
      timeline_(std::move(view.timeline)),
      newest_(newest),
      records_(metrics.Counter("detector_records_total", "Requests analysed, at either end")),
      failures_(
          metrics.Counter("detector_failures_total", "Complete spans that could not be read or analysed")),
      expired_(
          metrics.Counter("detector_expired_spans_total", "Spans whose messages went before their test")) {
  std::map<std::string, std::vector<Workload::Cursor>> by_site;
  for (const Workload::Cursor& cursor : view.cursors) by_site[cursor.site].push_back(cursor);
  for (const auto& [name, site] : sites) AddWindows(name, *site, std::move(by_site[name]));
  ListAll(windows_);
  // The busiest host takes longest, so it starts first.
  std::ranges::stable_sort(hosts_, std::greater<>(),
                           [](const Host& host) { return host.cursor.records_per_s; });
  for (Host& host : hosts_) FindWork(host);
}

// Beyond the longest backlog, it looks only where the host is known to have got to by its own clock.
SpanId Pass::FirstWanted(const Workload::Cursor& cursor) const {
  const SpanId first = std::max(cursor.next, std::min(cursor.searched, LiveFrom()));
  if (cursor.recorded < 0 || first > cursor.recorded + kWindowSpans)
    return std::max(first, newest_ - kLongestBacklog);
  const SpanId reach = cursor.next == 0 ? kLongestBacklog : kLongestUnread;
  return std::max(first, std::min(cursor.recorded, newest_) - reach);
}

void Pass::AddWindows(const std::string& name, Site& site, std::vector<Workload::Cursor> cursors) {
  const size_t live = live_windows_.emplace_back(windows_.size());
  windows_.push_back({name, &site, newest_, newest_ + 1});
  std::ranges::sort(cursors, {}, [&](const Workload::Cursor& cursor) { return FirstWanted(cursor); });
  for (Workload::Cursor& cursor : cursors) {
    const SpanId first = FirstWanted(cursor);
    if (first >= LiveFrom()) {
      windows_[live].first = std::min(windows_[live].first, first);
    } else if (!windows_.back().Covers(first)) {
      windows_.push_back({name, &site, first, first + kWindowSpans});
    }
    const size_t window = first >= LiveFrom() ? live : windows_.size() - 1;
    windows_[window].hosts.push_back(catalog_->host(cursor.host).name());
    hosts_.push_back({std::move(cursor), window});
  }
}

// While batches may be out of reach, a span that lacks some is waited for as long as it could still be
// tested.
SpanId Pass::EndOfKnown(const Host& host) const {
  const Window& window = windows_[host.window];
  if (!window.listing->worth_waiting || host.cursor.next == 0) return window.end;
  const std::string& name = catalog_->host(host.cursor.host).name();
  SpanId span = std::max(FirstWanted(host.cursor), newest_ - kLongestBacklog + kWindowSpans);
  while (span < window.end && window.listing->StateOf(span, name) != SpanState::kPending) ++span;
  return std::min(span, window.end);
}

// A source sends its batches in order, so a span gets no more once a later one is sealed. Without that, an
// incomplete one is waited for until its host has long been silent.
std::vector<SpanId> Pass::ReadySpans(const Host& host, SpanId end) const {
  const Window& window = windows_[host.window];
  const std::string& name = catalog_->host(host.cursor.host).name();
  std::vector<SpanId> spans;
  size_t ready = 0;
  for (SpanId span = FirstWanted(host.cursor); span < end; ++span) {
    const auto found = window.listing->host_spans.find({span, name});
    if (found == window.listing->host_spans.end()) continue;
    const SpanState state = found->second.state();
    const auto has = [&pieces = found->second.pieces](Source source) {
      return std::ranges::count(pieces, source, &PieceCopies::source) > 0;
    };
    if (state == SpanState::kLost) ready = spans.size();
    spans.push_back(span);
    // A flow exporter's spans are sealed minutes after those of the injector on the same host.
    const bool overtaken = span < host.cursor.recorded - (has(Source::kAgent) ? 0 : kLongestBacklog);
    const bool abandoned = host.cursor.silent_for >= kLongestBacklog * kSpanLength &&
                           span <= host.cursor.recorded + 1 &&
                           (has(Source::kAgent) || has(Source::kExporter));
    if (state == SpanState::kComplete || overtaken || abandoned) ready = spans.size();
  }
  spans.resize(ready);
  return spans;
}

void Pass::FindWork(Host& host) {
  const Window& window = windows_[host.window];
  host.stopped = !window.listing;
  if (!window.listing) return;
  const SpanId end = EndOfKnown(host);
  host.blocked = end < window.end;
  std::vector<SpanId> spans = ReadySpans(host, end);
  // Spans that were missing when they were searched for may have come together with these.
  host.searches_again =
      !spans.empty() && spans.front() > host.cursor.recorded && FirstWanted(host.cursor) > host.cursor.next;
  if (host.searches_again) return workload_.NoteRecorded(host.cursor, spans.back());
  host.spans = std::move(spans);
  for (const SpanId span : host.spans) work_[span].push_back(&host);
}

bool Pass::IsTested(const Host& host, SpanId span) const {
  const std::string& name = catalog_->host(host.cursor.host).name();
  return windows_[host.window].listing->StateOf(span, name) == SpanState::kComplete &&
         timeline_->Knows(span) && span >= std::min(host.cursor.recorded, newest_) - kLongestBacklog;
}

std::vector<SpanId> Pass::SpansWithWork() const {
  std::vector<SpanId> spans;
  for (const auto& [span, hosts] : work_) spans.push_back(span);
  return spans;
}

SpanId Pass::OldestOwed() const {
  SpanId oldest = newest_;
  for (const Host& host : hosts_) {
    if (host.spans.size() >= kShortestBacklog) oldest = std::min(oldest, host.spans.front());
  }
  return oldest;
}

SpanId Pass::CarryOwed(std::map<HostId, SpanId>& owed) const {
  const std::map<HostId, SpanId> before = std::exchange(owed, {});
  SpanId oldest = kMaxSpan;
  for (const Host& host : hosts_) {
    SpanId& first = owed[host.cursor.host];
    first = host.spans.size() >= kShortestBacklog ? host.spans.front() : newest_;
    if (windows_[host.window].listing && !host.blocked && !host.searches_again) continue;
    // The cursor alone would blame the detector for a host that has long been silent.
    if (const auto found = before.find(host.cursor.host); found != before.end())
      first = std::max(found->second, host.blocked ? EndOfKnown(host) : host.cursor.next);
    oldest = std::min(oldest, first);
  }
  return oldest;
}

std::string Pass::ListingFailure() const {
  const auto failed =
      std::ranges::find_if(windows_, [](const Window& window) { return !window.failure.empty(); });
  return failed == windows_.end() ? "" : failed->failure;
}

std::string Pass::Failure() const {
  const auto failed = std::ranges::find_if(hosts_, [](const Host& host) { return !host.failure.empty(); });
  return failed == hosts_.end() ? "" : failed->failure;
}

// A site that doesn't answer is left out, which costs power and biases nothing.
TrialsByHost Pass::GatherReplyTrials(SpanId span) const {
  std::vector<HostId> clients;
  for (const Host* host : work_.at(span)) {
    if (IsTested(*host, span)) clients.push_back(host->cursor.host);
  }
  if (clients.empty()) return {};
  std::vector<TrialsByHost> by_site(live_windows_.size());
  InParallel(by_site.size(), by_site.size(), [&](size_t i) {
    const Window& live = windows_[live_windows_[i]];
    if (live.listing) by_site[i] = live.site->ReadReplyTrials(*timeline_->At(span), span, clients);
  });
  TrialsByHost all;
  for (const HostId client : clients) {
    RoutedTrials& trials = all[client];
    for (TrialsByHost& site : by_site) {
      std::ranges::copy(site[client].replies, std::back_inserter(trials.replies));
      std::ranges::copy(site[client].swaps, std::back_inserter(trials.swaps));
    }
  }
  return all;
}

void Pass::Analyze(SpanId span) {
  TrialsByHost reply_trials = GatherReplyTrials(span);
  const std::vector<Host*>& hosts = work_.at(span);
  for (const Host* host : hosts) reply_trials.try_emplace(host->cursor.host);
  InParallel(hosts.size(), ThreadsFor(hosts.size()), [&](size_t i) {
    AnalyzeHost(*hosts[i], span, std::move(reply_trials.at(hosts[i]->cursor.host)));
  });
}

// Whether a span is thinned depends only on when it arrived, so leaving it out biases nothing.
std::optional<HostSpan> Pass::ReadToTest(const Host& host, SpanId span, const Catalog& catalog) try {
  if (!IsTested(host, span)) return std::nullopt;
  const Window& window = windows_[host.window];
  return window.site->ReadHostSpan(*window.listing, catalog, host.cursor.host, span);
} catch (const MessagesExpired&) {
  expired_.Increment();
  return std::nullopt;
}

void Pass::AnalyzeHost(Host& host, SpanId span, RoutedTrials trials) {
  const std::optional<Workload::Job> job = workload_.Begin(host.cursor, span);
  const Window& window = windows_[host.window];
  host.stopped = host.stopped || !job;
  if (host.stopped || !job || !window.listing) return;
  const HostSpanCopies& copies =
      window.listing->host_spans.at({span, catalog_->host(host.cursor.host).name()});
  try {
    std::optional<HostSpan> tested = ReadToTest(host, span, *job->catalog);
    if (!tested) {
      HostSpan records = window.site->ReadRecorded(*window.listing, *job->catalog, host.cursor.host, span,
                                                   copies.recorder());
      return workload_.FinishUntested(host.cursor, span, RecordedPortion(copies, copies.recorder()),
                                      host.cursor.analyzer->Sight(std::move(records)));
    }
    HostSpan& records = *tested;
    std::move(trials).MoveInto(records);
    const size_t count = RequestCount(records);
    const CoreTurn turn;
    workload_.Finish(host.cursor,
                     host.cursor.analyzer->Analyze(*job->catalog, *job->briefing, std::move(records)),
                     {.source = copies.flows()->source, .batches = copies.flows()->holders.size()}, count,
                     ReadFor(copies));
    records_.Increment(static_cast<double>(count));
  } catch (const Error& error) {
    failures_.Increment();
    host.failure = error.what();
    LogWarning("a span was not analysed",
               {{"host", catalog_->host(host.cursor.host).name()}, {"span", span}, {"error", error.what()}});
    host.stopped = span > LiveFrom();
    if (!host.stopped) std::erase(host.spans, span);
  }
}

// A host whose spans are sealed late, as a flow exporter's are, stays where it is as long as they keep
// coming.
bool Pass::Finish() {
  bool more = false;
  for (const Host& host : hosts_) {
    more = more || host.searches_again;
    if (host.stopped || host.blocked || host.searches_again) continue;
    const SpanId end = windows_[host.window].end;
    if (host.spans.empty()) {
      workload_.NoteSearched(host.cursor, end);
      // Nothing more comes for spans that the host has left far behind, so a long search is made only once.
      if (host.cursor.next > 0 && end <= host.cursor.recorded - kLongestBacklog)
        workload_.FinishUntested(host.cursor, end - 1, /*portion=*/{}, {});
    }
    more = more || (end <= newest_ && (host.spans.empty() || host.spans.back() == end - 1));
  }
  return more;
}

}  // namespace ripplemap::detector
