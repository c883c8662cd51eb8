#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "engine/analyzer/host_analyzer.h"
#include "engine/catalog/lease_book.h"
#include "engine/catalog/timeline.h"
#include "plumbing/base/clock.h"
#include "proto/leader.pb.h"
#include "roles/detector/late_reports.h"
#include "roles/detector/read_spans.h"

namespace ripplemap::detector {

// A detector's hosts, their analyzers, and the reports that the leader may yet need. A report is kept until
// the leader has saved it, so a new leader gets the very same reports again. Thread-safe.
class Workload {
 public:
  // What an analyzer is given besides the records: the newest briefing, and the catalog of the span's time.
  struct Job {
    std::shared_ptr<const pb::Briefing> briefing;
    std::shared_ptr<const Catalog> catalog;
  };
  // Where one host stands. It is void once the host has been taken away or set back.
  struct Cursor {
    HostId host = kNoHost;
    std::shared_ptr<HostAnalyzer> analyzer;  // for one thread at a time
    std::string site;                        // where its spans are read in turn
    bool unplaced = false;                   // the map may lack its day before `next`
    SpanId next = 0;                         // spans before this are done; 0 if none is
    SpanId searched = 0;                     // spans before this had nothing to read when last looked for
    SpanId recorded = -1;                    // the newest span that is known to have records
    Micros silent_for = 0;                   // since that was new
    double records_per_s = 0;
  };
  struct View {
    std::shared_ptr<const Catalog> catalog;  // the newest; null until a leader has answered
    std::shared_ptr<const CatalogTimeline> timeline;
    std::vector<Cursor> cursors;
    SpanId held_back = kMaxSpan;  // the oldest next span of the hosts that are left out
  };

  // `clock` must outlive the workload. `sites` is how many the detector reads.
  Workload(const Clock& clock, size_t sites) : clock_(clock), sites_(sites) {}

  // The two halves of one exchange with the leader. A request that gets no reply is simply dropped.
  pb::SyncRequest MakeRequest() const;
  void TakeReply(pb::SyncReply reply);

  // Without the hosts that have too many reports waiting.
  View view() const { return ViewOf(/*backlogged=*/false); }
  View WholeView() const { return ViewOf(/*backlogged=*/true); }
  // As in CatalogTimeline.
  SpanId LastNamed() const;
  // Nothing if the cursor is void, or the host is past `span` or has too many reports waiting.
  std::optional<Job> Begin(const Cursor& cursor, SpanId span) const;
  // As in ReadSpans. False if the cursor is void.
  bool HasNews(const Cursor& cursor, const std::string& site, SpanId span, const HostSpanCopies& copies,
               Source source);
  bool TakesLateReports() const;
  // As in pb::SyncReply, or 0.
  Micros SweptAt(const std::string& site) const;
  // The next eight are ignored if the cursor is void. `portion` is what was read.
  // The host's holds may go on for `read_for`, by when its next complete span is due.
  void Finish(const Cursor& cursor, pb::HostReport report, Portion portion, size_t records, Micros read_for);
  // For a span that was not tested. A report goes out only if there are sightings.
  void FinishUntested(const Cursor& cursor, SpanId span, Portion portion, pb::HostSummary sightings);
  // The same, for a span that is read out of turn, at any site.
  void FinishLate(const Cursor& cursor, const std::string& site, SpanId span, Portion portion,
                  pb::HostSummary sightings);
  // An unplaced host's last day has been read at one site. The leader is told once that holds for all.
  void FinishPast(const Cursor& cursor, const std::string& site, PastBounds bounds);
  // All that had come out of turn to the site by that time of day has been read.
  void FinishSweep(const Cursor& cursor, const std::string& site, Micros swept_at);
  // For one that has thrown, and may be in any state. That makes the cursor void.
  void ReplaceAnalyzer(const Cursor& cursor);
  void NoteSearched(const Cursor& cursor, SpanId end);
  // If that is news, all the spans that are not done are searched again.
  void NoteRecorded(const Cursor& cursor, SpanId span);
  void ForgetSearches();
  // Only those for the hosts that were read lately. One look that finds nothing doesn't make a host silent.
  void ForgetSearchesOfLiveHosts();

 private:
  // As bytes, which take a small part of a message's memory.
  struct Report {
    Report(pb::HostReport report, uint32_t shards);
    pb::DividedReport DividedFor(uint32_t shards) const;

    SpanId span;
    std::string whole;
    pb::DividedReport divided;  // until a leader has it
  };
  struct Host {
    std::shared_ptr<HostAnalyzer> analyzer = std::make_shared<HostAnalyzer>();
    std::shared_ptr<const pb::Briefing> briefing = std::make_shared<const pb::Briefing>();
    SpanId next = 0;
    SpanId searched = 0;
    SpanId recorded = -1;
    Micros recorded_at = 0;  // by the steady clock
    SpanId received = -1;    // by the leader
    SpanId forgotten = -1;   // the last span whose report this detector could not send again
    std::deque<Report> reports;
    bool unplaced = false;
    std::set<std::string> past_read_at;
    PastBounds past_bounds;
    std::map<std::string, ReadSpans> read;  // by site
    std::optional<double> records_per_s;
    Micros read_until = 0;  // by the steady clock

    void Follow(const pb::SyncReply::Assignment& assignment, Micros now);
    void MarkDone(const std::string& site, SpanId span, Portion portion, Micros now);
    size_t BytesAfter(SpanId span) const;  // of its reports
    bool Backlogged() const;
  };

  View ViewOf(bool backlogged) const;
  // Null if the cursor is void.
  Host* Find(const Cursor& cursor);

  const Clock& clock_;
  const size_t sites_;
  LeaseBook leases_;  // TakeReply's alone
  mutable std::mutex mutex_;
  uint64_t lease_serial_ = 0;
  uint64_t term_ = 0;
  std::atomic<uint32_t> shards_ = 1;  // reports are divided outside the mutex
  uint64_t lineage_ = 0;
  uint64_t briefing_serial_ = 0;
  std::shared_ptr<const CatalogTimeline> timeline_;
  std::map<HostId, Host> hosts_;
  LateReports late_;
  std::map<std::string, Micros> swept_at_;
};

}  // namespace ripplemap::detector
