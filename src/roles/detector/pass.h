#pragma once

#include <algorithm>
#include <bit>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "plumbing/metrics/metrics.h"
#include "roles/detector/window.h"
#include "roles/detector/workload.h"

namespace ripplemap::detector {

// One look for work. Each host's spans are taken in order. A complete one is analysed. One that is not holds
// up nothing: later passes look for it again, until it can't be waited for, and it is then read for who
// called. Hosts that are far behind get windows of their own, so they don't keep the others from the newest
// span.
class Pass {
 public:
  // Each waits for one host's records, for up to a tenth of a second across sites. Only as many as there are
  // cores analyse at once.
  static size_t ThreadsFor(size_t hosts) { return std::clamp<size_t>(std::bit_ceil(hosts / 16), 16, 128); }
  // How far back a host's tests catch up after it, its site or its detector has been away.
  static constexpr SpanId kLongestBacklog = 120;
  // How far back it is still read for who called.
  static constexpr SpanId kLongestUnread = kDay / kSpanLength;
  static constexpr SpanId kWindowSpans = SiteClient::kMaxListedSpans;

  // Lists the sites. The references must outlive the pass.
  Pass(const Sites& sites, Workload& workload, Workload::View view, SpanId newest, Metrics& metrics);

  // In rising order.
  std::vector<SpanId> SpansWithWork() const;
  // The first span of the longest backlog, or the newest span if no host has one.
  SpanId OldestOwed() const;
  // Moves `owed` on from the last pass: by host, the first span that may still have to be read. Returns the
  // oldest among the hosts for which this pass can't tell what there is, or kMaxSpan.
  SpanId CarryOwed(std::map<HostId, SpanId>& owed) const;
  void Analyze(SpanId span);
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
    bool searches_again = false;
    bool blocked = false;  // by a span that collectors out of reach may have
    bool stopped = false;  // at a span that the next pass must try again
    std::string failure;
  };

  SpanId LiveFrom() const { return newest_ + 1 - kWindowSpans; }
  SpanId FirstWanted(const Workload::Cursor& cursor) const;
  void AddWindows(const std::string& name, Site& site, std::vector<Workload::Cursor> cursors);
  SpanId EndOfKnown(const Host& host) const;
  std::vector<SpanId> ReadySpans(const Host& host, SpanId end) const;
  void FindWork(Host& host);
  bool IsTested(const Host& host, SpanId span) const;
  TrialsByHost GatherReplyTrials(SpanId span) const;
  // Nothing if the span can't be tested.
  std::optional<HostSpan> ReadToTest(const Host& host, SpanId span, const Catalog& catalog);
  void AnalyzeHost(Host& host, SpanId span, RoutedTrials trials);

  Workload& workload_;
  std::shared_ptr<const Catalog> catalog_;
  std::shared_ptr<const CatalogTimeline> timeline_;
  SpanId newest_;
  prometheus::Counter& records_;
  prometheus::Counter& failures_;
  prometheus::Counter& expired_;
  std::vector<Window> windows_;
  std::vector<size_t> live_windows_;  // each site's window on the newest span
  std::vector<Host> hosts_;
  std::map<SpanId, std::vector<Host*>> work_;
};

}  // namespace ripplemap::detector
