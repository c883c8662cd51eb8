#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "plumbing/metrics/metrics.h"
#include "roles/detector/conveyor.h"
#include "roles/detector/cpu_budget.h"
#include "roles/detector/window.h"
#include "roles/detector/workload.h"

namespace ripplemap::detector {

// One look for work. Each host's spans are taken in order. A complete one is analysed. One that is not holds
// up nothing: later passes look for it again, until it can't be waited for, and it is then read for who
// called. Hosts that are far behind get windows of their own, so they don't keep the others from the newest
// span.
class Pass {
 public:
  // How far back a host's tests catch up after it, its site or its detector has been away.
  static constexpr SpanId kLongestBacklog = 120;
  // How far back it is still read for who called.
  static constexpr SpanId kLongestUnread = kDay / kSpanLength;
  static constexpr SpanId kWindowSpans = SiteClient::kMaxListedSpans;

  // Lists the sites. The references must outlive the pass.
  Pass(const Sites& sites, Workload& workload, Workload::View view, SpanId newest, CpuBudget& budget,
       const Clock& clock, Metrics& metrics);

  struct Owed {
    SpanId backlog = 0;        // the first span of the longest backlog, or the newest if no host has one
    SpanId unread = kMaxSpan;  // the oldest among the hosts for which this pass can't tell what there is
  };
  // Moves `owed` on from the last pass: by host, the first span that may still have to be read. Records that
  // come late are owed only from when the detector last found that their host had nothing more.
  Owed CarryOwed(std::map<HostId, SpanId>& owed) const;
  // Hosts with a single span go first. `on_done` gets each span that had any, in rising order, once that is
  // over. It is called on any thread, but on one at a time.
  void Analyze(const std::stop_token& stop, const std::function<void(SpanId)>& on_done);
  // As in CpuBudget.
  double share() const { return share_; }
  // Why some host's records could not be listed or read, or "".
  std::string Failure() const;
  // Why some site could not be listed, or "". Its SiteWatch says whether that is the detector's own problem.
  std::string ListingFailure() const;
  // Returns whether another pass should follow at once.
  bool Finish();

 private:
  struct Host {
    Workload::Cursor cursor;
    size_t window = 0;
    std::vector<SpanId> spans;  // to read
    bool has_more = false;      // which the next pass reads
    bool searches_again = false;
    bool blocked = false;  // by a span that collectors out of reach may have
    bool stopped = false;  // at a span that the next pass must try again
    std::string failure;
    std::optional<size_t> last_job;
  };
  // One host's span.
  struct Job {
    Host* host = nullptr;
    const HostSpanCopies* copies = nullptr;
    bool tested = false;
    FetchedSpan records;
    RoutedTrials trials;
  };
  struct SpanWork {
    std::vector<Job> jobs;
    std::once_flag has_trials;
    size_t unfinished = 0;  // under `done_mutex_`
  };
  // Jobs that are fetched together.
  struct Group {
    SpanId span = 0;
    std::span<Job> jobs;
  };

  SpanId LiveFrom() const { return newest_ + 1 - kWindowSpans; }
  SpanId FirstWanted(const Workload::Cursor& cursor) const;
  void AddWindows(const std::string& name, Site& site, std::vector<Workload::Cursor> cursors);
  SpanId EndOfKnown(const Host& host) const;
  std::vector<SpanId> ReadySpans(const Host& host, SpanId end) const;
  void FindWork(Host& host);
  bool IsTested(const Host& host, SpanId span) const;
  void FitToBudget();
  static void FormGroups(SpanId span, std::vector<Job>& jobs, std::vector<Group>& groups);
  void Fetch(SpanId span, std::span<Job> jobs) const;
  void GatherReplyTrials(SpanId span, std::span<Job> jobs) const;
  // Nothing if the span can't be tested after all.
  std::optional<HostSpan> ResolveToTest(const FetchedSpan& records, const Catalog& catalog);
  void AnalyzeHost(SpanId span, Job job);
  void NoteDone(SpanWork& work, const std::function<void(SpanId)>& on_done);

  Workload& workload_;
  std::shared_ptr<const Catalog> catalog_;
  std::shared_ptr<const CatalogTimeline> timeline_;
  SpanId newest_;
  CpuBudget& budget_;
  const Clock& clock_;
  prometheus::Counter& records_;
  prometheus::Counter& failures_;
  prometheus::Counter& expired_;
  std::vector<Window> windows_;
  std::vector<size_t> live_windows_;  // each site's window on the newest span
  std::vector<Host> hosts_;
  std::map<SpanId, SpanWork> work_;
  double share_ = 1;
  std::atomic<size_t> analysed_ = 0;  // pairs of a host and a span
  std::atomic<Micros> analysed_for_ = 0;
  std::mutex done_mutex_;
  SpanId done_through_ = -1;  // under that mutex
};

}  // namespace ripplemap::detector
