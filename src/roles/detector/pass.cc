#include "roles/detector/pass.h"

#include <algorithm>
#include <future>
#include <set>
#include <tuple>
#include <utility>

#include "formats/records/thinned.h"
#include "plumbing/base/error.h"
#include "plumbing/base/log.h"

namespace ripplemap::detector {
namespace {

constexpr size_t kShortestBacklog = 3;
// A call costs a collector as much as some tens of kilobytes do, and a batch has a few hundred.
constexpr size_t kBatchesInFetch = 24;

// Long enough to pass over one incomplete span. Flow exporters report in bursts, up to a minute or so apart.
Micros ReadFor(const HostSpanCopies& copies) {
  constexpr Micros kWithAgent = 2 * kSpanLength + 2 * kSecond;
  constexpr Micros kWithExporter = 90 * kSecond;
  return copies.flows()->source == Source::kAgent ? kWithAgent : kWithExporter;
}

size_t BatchesIn(const HostSpanCopies& copies) {
  size_t batches = 0;
  for (const PieceCopies& piece : copies.pieces) batches += piece.holders.size();
  return batches;
}

// The collectors that have its first batch, and so most likely the rest.
std::vector<size_t> HoldersOf(const HostSpanCopies& copies) {
  const PieceCopies& piece = copies.flows() != nullptr ? *copies.flows() : copies.pieces.front();
  return piece.holders.empty() ? std::vector<size_t>() : piece.holders.begin()->second;
}

}  // namespace

Pass::Pass(const Sites& sites, Workload& workload, Workload::View view, SpanId newest, CpuBudget& budget,
           const Clock& clock, Metrics& metrics)
    : workload_(workload),
      catalog_(std::move(view.catalog)),
      timeline_(std::move(view.timeline)),
      newest_(newest),
      budget_(budget),
      clock_(clock),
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
  FitToBudget();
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
  // A host whose spans are sealed late, as a flow exporter's are, stays where it is as long as they keep
  // coming.
  host.has_more = window.end <= newest_ && (host.spans.empty() || host.spans.back() == window.end - 1);
}

// Long backlogs are cut, so that the pass ends in time for the other hosts' next span.
void Pass::FitToBudget() {
  const auto count_up_to = [&](size_t most) {
    size_t count = 0;
    for (const Host& host : hosts_) count += std::min(host.spans.size(), most);
    return count;
  };
  size_t most = kWindowSpans;
  share_ = budget_.ShareFor(count_up_to(most));
  while (most > kShortestBacklog && count_up_to(most) > budget_.MostSpans()) --most;
  for (Host& host : hosts_) {
    host.has_more |= host.spans.size() > most;
    host.spans.resize(std::min(host.spans.size(), most));
    const std::string& name = catalog_->host(host.cursor.host).name();
    for (const SpanId span : host.spans) {
      work_[span].jobs.push_back({.host = &host,
                                  .copies = &windows_[host.window].listing->host_spans.at({span, name}),
                                  .tested = IsTested(host, span)});
    }
  }
}

bool Pass::IsTested(const Host& host, SpanId span) const {
  const std::string& name = catalog_->host(host.cursor.host).name();
  return windows_[host.window].listing->StateOf(span, name) == SpanState::kComplete &&
         timeline_->Knows(span) && span >= std::min(host.cursor.recorded, newest_) - kLongestBacklog;
}

Pass::Owed Pass::CarryOwed(std::map<HostId, SpanId>& owed) const {
  const std::map<HostId, SpanId> before = std::exchange(owed, {});
  Owed oldest{.backlog = newest_};
  for (const Host& host : hosts_) {
    const auto found = before.find(host.cursor.host);
    const std::optional<SpanId> earlier = found == before.end() ? std::nullopt : std::optional(found->second);
    SpanId first = newest_;
    if (host.spans.size() >= kShortestBacklog) {
      first = std::max(host.spans.front(), earlier.value_or(0));
      oldest.backlog = std::min(oldest.backlog, first);
    }
    if (!windows_[host.window].listing || host.blocked || host.searches_again) {
      // The cursor alone would blame the detector for a host that has long been silent.
      if (earlier) first = std::max(*earlier, host.blocked ? EndOfKnown(host) : host.cursor.next);
      oldest.unread = std::min(oldest.unread, first);
    } else if (host.has_more && host.spans.size() < kShortestBacklog) {
      if (!earlier) continue;
      first = *earlier;
    }
    owed[host.cursor.host] = first;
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
void Pass::GatherReplyTrials(SpanId span, std::span<Job> jobs) const {
  std::vector<HostId> clients;
  for (const Job& job : jobs) {
    if (job.tested) clients.push_back(job.host->cursor.host);
  }
  if (clients.empty()) return;
  std::vector<std::future<TrialsByHost>> sites;
  for (const size_t live : live_windows_) {
    if (!windows_[live].listing) continue;
    sites.push_back(std::async(std::launch::async, [&, site = windows_[live].site] {
      try {
        return site->ReadReplyTrials(*timeline_->At(span), span, clients);
      } catch (const std::exception& error) {
        LogWarning("a site's trials were not read", {{"span", span}, {"error", error.what()}});
        return TrialsByHost();
      }
    }));
  }
  for (std::future<TrialsByHost>& site : sites) {
    const TrialsByHost trials = site.get();
    for (Job& job : jobs) {
      const auto own = trials.find(job.host->cursor.host);
      if (own == trials.end()) continue;
      const auto& [replies, swaps] = own->second;
      job.trials.replies.insert(job.trials.replies.end(), replies.begin(), replies.end());
      job.trials.swaps.insert(job.trials.swaps.end(), swaps.begin(), swaps.end());
    }
  }
}

// The jobs have one window.
void Pass::Fetch(SpanId span, std::span<Job> jobs) const {
  std::vector<WantedSpan> wanted;
  for (const Job& job : jobs)
    wanted.push_back(
        {job.host->cursor.host, job.tested ? std::nullopt : std::optional(job.copies->recorder())});
  const Window& window = windows_[jobs.front().host->window];
  std::vector<FetchedSpan> fetched = window.site->Fetch(*window.listing, *catalog_, span, wanted);
  for (size_t i = 0; i < jobs.size(); ++i) jobs[i].records = std::move(fetched[i]);
}

// Hosts whose records are on the same collectors are fetched together. The groups keep the order of their
// first hosts, so the busiest start first, and all collectors are asked from the start.
void Pass::FormGroups(SpanId span, std::vector<Job>& jobs, std::vector<Group>& groups) {
  struct Draft {
    std::vector<Job> jobs;
    size_t batches = 0;
  };
  std::vector<Draft> drafts;
  std::map<std::tuple<size_t, bool, std::vector<size_t>>, size_t> open;
  for (Job& job : jobs) {
    const std::tuple kind(job.host->window, job.host->spans.size() == 1, HoldersOf(*job.copies));
    size_t& place = open.try_emplace(kind, drafts.size()).first->second;
    if (place < drafts.size() && drafts[place].batches >= kBatchesInFetch) place = drafts.size();
    if (place == drafts.size()) drafts.emplace_back();
    drafts[place].batches += BatchesIn(*job.copies);
    drafts[place].jobs.push_back(std::move(job));
  }
  auto end = jobs.begin();
  for (Draft& draft : drafts) {
    const auto first = std::exchange(end, std::ranges::move(draft.jobs, end).out);
    groups.push_back({span, {first, end}});
  }
}

void Pass::NoteDone(SpanWork& work, const std::function<void(SpanId)>& on_done) {
  const std::scoped_lock lock(done_mutex_);
  --work.unfinished;
  for (auto next = work_.upper_bound(done_through_); next != work_.end() && next->second.unfinished == 0;
       ++next)
    on_done(done_through_ = next->first);
}

void Pass::Analyze(const std::stop_token& stop, const std::function<void(SpanId)>& on_done) {
  std::vector<Group> groups;
  for (auto& [span, work] : work_) {
    work.unfinished = work.jobs.size();
    FormGroups(span, work.jobs, groups);
  }
  std::stable_partition(groups.begin(), groups.end(),
                        [](const Group& group) { return group.jobs[0].host->spans.size() == 1; });
  Conveyor conveyor;
  std::set<SpanId> begun;
  for (const Group& group : groups) {
    SpanWork& work = work_.at(group.span);
    // A span's first fetch asks for the trials at once, while the others are under way.
    conveyor.AddFetch([this, &group, &work, leads = begun.insert(group.span).second] {
      if (!leads) Fetch(group.span, group.jobs);
      std::call_once(work.has_trials, [&] { GatherReplyTrials(group.span, work.jobs); });
      if (leads) Fetch(group.span, group.jobs);
    });
    for (Job& job : group.jobs) {
      const auto analyze = [this, &group, &job, &work, &on_done] {
        AnalyzeHost(group.span, std::move(job));
        NoteDone(work, on_done);
      };
      job.host->last_job = conveyor.AddJob(analyze, BatchesIn(*job.copies), job.host->last_job);
    }
  }
  conveyor.Run(budget_.cores(), stop);
  budget_.Note(analysed_, share_, analysed_for_);
}

// Whether a span is thinned depends only on when it arrived, so leaving it out biases nothing.
std::optional<HostSpan> Pass::ResolveToTest(const FetchedSpan& records, const Catalog& catalog) try {
  return records(catalog);
} catch (const MessagesExpired&) {
  expired_.Increment();
  return std::nullopt;
}

void Pass::AnalyzeHost(SpanId span, Job job) {
  Host& host = *job.host;
  const std::optional<Workload::Job> given = workload_.Begin(host.cursor, span);
  host.stopped = host.stopped || !given;
  if (host.stopped || !given) return;
  const HostSpanCopies& copies = *job.copies;
  const Micros start = clock_.Steady();
  const auto note = [&](const std::exception& error) {
    failures_.Increment();
    host.failure = error.what();
    LogWarning("a span was not analysed",
               {{"host", catalog_->host(host.cursor.host).name()}, {"span", span}, {"error", error.what()}});
  };
  try {
    std::optional<HostSpan> tested = job.tested ? ResolveToTest(job.records, *given->catalog) : std::nullopt;
    if (!tested) {
      if (std::exchange(job.tested, false)) Fetch(span, {&job, 1});
      return workload_.FinishUntested(host.cursor, span, RecordedPortion(copies, copies.recorder()),
                                      host.cursor.analyzer->Sight(job.records(*given->catalog)));
    }
    HostSpan& records = *tested;
    std::move(job.trials).MoveInto(records);
    const size_t count = RequestCount(records);
    workload_.Finish(
        host.cursor,
        host.cursor.analyzer->Analyze(*given->catalog, *given->briefing, std::move(records), share_),
        {.source = copies.flows()->source, .batches = copies.flows()->holders.size()}, count,
        ReadFor(copies));
    records_.Increment(static_cast<double>(count));
    ++analysed_;
    analysed_for_ += clock_.Steady() - start;
  } catch (const Error& error) {
    note(error);
    host.stopped = span > LiveFrom();
    if (!host.stopped) std::erase(host.spans, span);
  } catch (const std::exception& error) {
    // This is a defect, which the next try or detector would meet too. The Rereader finds who called.
    note(error);
    host.stopped = true;
    workload_.FinishUntested(host.cursor, span, /*portion=*/{}, {});
    workload_.ReplaceAnalyzer(host.cursor);
  }
}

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
    more = more || host.has_more;
  }
  return more;
}

}  // namespace ripplemap::detector
