#include "roles/detector/workload.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/analyzer/sightings.h"
#include "engine/mapper/shards.h"
#include "engine/span/believed_span.h"
#include "plumbing/base/file.h"
#include "roles/detector/divide_report.h"

namespace ripplemap::detector {
namespace {

// For each host, of those that the leader has, and again of those that it lacks.
constexpr size_t kKeptReports = 24;
constexpr size_t kKeptBytes = 16 * kMebibyte;  // likewise. One report may pass it
constexpr size_t kReportBytesPerRequest = 16 * kMebibyte;
constexpr double kNewestLoadWeight = 0.3;

}  // namespace

Workload::Report::Report(pb::HostReport report, uint32_t shards)
    : span(report.span()),
      whole(report.SerializeAsString()),
      divided(DivideReport(std::move(report), shards)) {}

pb::DividedReport Workload::Report::DividedFor(uint32_t shards) const {
  return std::cmp_equal(divided.shares().sizes_size(), shards) ? divided : DivideEncodedReport(whole, shards);
}

void Workload::Host::Follow(const pb::SyncReply::Assignment& assignment, Micros now) {
  const bool leader_refuses = next - 1 > std::max(assignment.received(), LastBelievedSpan(now));
  if (assignment.received() < forgotten || leader_refuses) {
    // The leader lacks spans that another detector analysed, or the clocks were set back. So the spans are
    // done again, by an analyzer that has not seen what followed them.
    *this = Host{.briefing = briefing, .records_per_s = records_per_s};
  }
  received = assignment.received();
  unplaced = unplaced || assignment.past_unread() || (received < 0 && next == 0);
  if (received >= next) {
    next = received + 1;
    forgotten = received;
  }
  const auto is_one_too_many = [this] {
    return reports.front().span <= received && (reports.size() > kKeptReports || BytesAfter(-1) > kKeptBytes);
  };
  while (!reports.empty() && (reports.front().span <= assignment.saved() || is_one_too_many())) {
    forgotten = std::max(forgotten, reports.front().span);
    reports.pop_front();
  }
  for (Report& report : reports) {
    if (report.span <= received) report.divided.clear_shares();
  }
}

void Workload::Host::MarkDone(const std::string& site, SpanId span, Portion portion, Micros now) {
  read[site].Note(span, portion);
  next = std::max(next, span + 1);
  recorded = std::max(recorded, span);
  recorded_at = now;
}

size_t Workload::Host::BytesAfter(SpanId span) const {
  size_t bytes = 0;
  for (const Report& report : reports) bytes += report.span > span ? report.whole.size() : 0;
  return bytes;
}

bool Workload::Host::Backlogged() const {
  return (reports.size() >= kKeptReports && reports[reports.size() - kKeptReports].span > received) ||
         BytesAfter(received) >= kKeptBytes;
}

pb::SyncRequest Workload::MakeRequest() const {
  const std::scoped_lock lock(mutex_);
  pb::SyncRequest request;
  request.set_term(term_);
  request.set_catalog_version(timeline_ ? timeline_->newest()->data().version() : 0);
  request.set_briefing_serial(briefing_serial_);
  request.set_lease_serial(lease_serial_);
  size_t bytes = 0;
  for (const auto& [id, host] : hosts_) {
    pb::SyncRequest::Held& held = *request.add_held();
    held.set_host(id);
    held.set_read_for_us(std::max<Micros>(host.read_until - clock_.Steady(), 0));
    if (host.records_per_s) held.set_records_per_s(*host.records_per_s);
    for (const Report& report : host.reports) {
      if (report.span <= host.received || bytes >= kReportBytesPerRequest) continue;
      bytes += (*request.add_reports() = report.DividedFor(shards_)).ByteSizeLong();
    }
  }
  late_.AddTo(request, shards_);
  return request;
}

void Workload::TakeReply(pb::SyncReply reply) {
  std::shared_ptr<const CatalogTimeline> timeline;
  if (reply.has_catalog()) {
    std::vector<pb::Catalog> catalogs(reply.earlier_catalogs().begin(), reply.earlier_catalogs().end());
    catalogs.push_back(std::move(*reply.mutable_catalog()));
    timeline = std::make_shared<const CatalogTimeline>(std::move(catalogs), clock_.Now());
    if (reply.term() != term_) leases_ = LeaseBook();
    leases_.SetCatalog(*timeline->newest());
  }
  if (reply.has_leases()) leases_.Apply(reply.leases());
  std::vector<pb::Briefing> briefings;
  for (const std::string& bytes : reply.briefings()) briefings.push_back(JoinBriefings(bytes));
  const std::scoped_lock lock(mutex_);
  if (reply.lineage() != lineage_) {
    hosts_.clear();
    late_.clear();
  }
  late_.Follow(reply, reply.term() != term_, clock_.Steady());
  if (timeline) timeline_ = std::move(timeline);
  if (timeline_ && timeline_->newest()->leases() != leases_.catalog()->leases())
    timeline_ = std::make_shared<const CatalogTimeline>(timeline_->WithLeasesOf(leases_.catalog()));
  if (reply.has_leases() || reply.term() != term_) lease_serial_ = reply.leases().serial();
  std::map<HostId, Host> assigned;
  for (const pb::SyncReply::Assignment& assignment : reply.assignments()) {
    Host& host = assigned[assignment.host()] = std::move(hosts_[assignment.host()]);
    if (reply.term() != term_) host.briefing = std::make_shared<const pb::Briefing>();
    host.Follow(assignment, clock_.Now());
  }
  hosts_ = std::move(assigned);
  swept_at_ = {reply.swept_at_us().begin(), reply.swept_at_us().end()};
  for (pb::Briefing& briefing : briefings) {
    const auto found = hosts_.find(briefing.host());
    if (found != hosts_.end())
      found->second.briefing = std::make_shared<const pb::Briefing>(std::move(briefing));
  }
  term_ = reply.term();
  shards_ = std::max(reply.shards(), 1U);
  lineage_ = reply.lineage();
  briefing_serial_ = reply.briefing_serial();
}

SpanId Workload::LastNamed() const {
  const std::scoped_lock lock(mutex_);
  return timeline_ ? timeline_->LastNamed() : kMaxSpan;
}

Workload::View Workload::ViewOf(bool backlogged) const {
  const std::scoped_lock lock(mutex_);
  View view{.catalog = timeline_ ? timeline_->newest() : nullptr, .timeline = timeline_};
  for (const auto& [id, host] : hosts_) {
    if (!backlogged && host.Backlogged()) {
      view.held_back = std::min(view.held_back, host.next);
      continue;
    }
    view.cursors.push_back({.host = id,
                            .analyzer = host.analyzer,
                            .site = view.catalog->host(id).site(),
                            .unplaced = host.unplaced,
                            .next = host.next,
                            .searched = host.searched,
                            .recorded = host.recorded,
                            .silent_for = clock_.Steady() - host.recorded_at,
                            .records_per_s = host.records_per_s.value_or(0)});
  }
  return view;
}

std::optional<Workload::Job> Workload::Begin(const Cursor& cursor, SpanId span) const {
  const std::scoped_lock lock(mutex_);
  const auto found = hosts_.find(cursor.host);
  if (found == hosts_.end()) return std::nullopt;
  const Host& host = found->second;
  if (host.analyzer != cursor.analyzer || span < host.next || host.Backlogged()) return std::nullopt;
  return Job{host.briefing, timeline_->At(span, cursor.host)};
}

Workload::Host* Workload::Find(const Cursor& cursor) {
  const auto found = hosts_.find(cursor.host);
  return found == hosts_.end() || found->second.analyzer != cursor.analyzer ? nullptr : &found->second;
}

void Workload::Finish(const Cursor& cursor, pb::HostReport report, Portion portion, size_t records,
                      Micros read_for) {
  Report kept(std::move(report), shards_);
  const std::scoped_lock lock(mutex_);
  Host* const found = Find(cursor);
  if (found == nullptr) return;
  Host& host = *found;
  const double rate = static_cast<double>(records) * kSecond / kSpanLength;
  host.records_per_s = std::lerp(host.records_per_s.value_or(rate), rate, kNewestLoadWeight);
  host.read_until = clock_.Steady() + read_for;
  host.MarkDone(cursor.site, kept.span, portion, clock_.Steady());
  host.read[cursor.site].NoteTested(kept.span);
  host.reports.push_back(std::move(kept));
}

void Workload::FinishUntested(const Cursor& cursor, SpanId span, Portion portion, pb::HostSummary sightings) {
  const std::scoped_lock lock(mutex_);
  Host* const host = Find(cursor);
  if (host == nullptr) return;
  host->MarkDone(cursor.site, span, portion, clock_.Steady());
  if (sightings.ByteSizeLong() == 0) return;
  if (!timeline_->Knows(span)) DoubtNames(sightings);
  pb::HostReport report;
  report.set_host(cursor.host);
  report.set_span(span);
  report.set_untested(true);
  *report.mutable_sightings() = std::move(sightings);
  host->reports.emplace_back(std::move(report), shards_);
}

bool Workload::HasNews(const Cursor& cursor, const std::string& site, SpanId span,
                       const HostSpanCopies& copies, Source source) {
  const std::scoped_lock lock(mutex_);
  Host* const host = Find(cursor);
  return host != nullptr && host->read[site].HasNews(span, copies, source);
}

bool Workload::TakesLateReports() const {
  const std::scoped_lock lock(mutex_);
  return !late_.full();
}

void Workload::FinishLate(const Cursor& cursor, const std::string& site, SpanId span, Portion portion,
                          pb::HostSummary sightings) {
  const std::scoped_lock lock(mutex_);
  Host* const host = Find(cursor);
  if (host == nullptr) return;
  host->read[site].Note(span, portion);
  if (sightings.ByteSizeLong() == 0) return;
  if (!timeline_->Knows(span)) DoubtNames(sightings);
  // What has arrived was recorded by now, whatever its date.
  late_.Add(cursor.host, std::min(span, SpanOf(clock_.Now())), std::move(sightings));
}

void Workload::FinishPast(const Cursor& cursor, const std::string& site, PastBounds bounds) {
  const std::scoped_lock lock(mutex_);
  Host* const host = Find(cursor);
  if (host == nullptr || !host->past_read_at.insert(site).second) return;
  host->past_bounds.first_kept = std::max(host->past_bounds.first_kept, bounds.first_kept);
  if (site == cursor.site) host->past_bounds.first_held = bounds.first_held;
  if (host->past_read_at.size() == sites_) late_.EndPast(cursor.host, host->past_bounds);
}

Micros Workload::SweptAt(const std::string& site) const {
  const std::scoped_lock lock(mutex_);
  const auto found = swept_at_.find(site);
  return found == swept_at_.end() ? 0 : found->second;
}

void Workload::FinishSweep(const Cursor& cursor, const std::string& site, Micros swept_at) {
  const std::scoped_lock lock(mutex_);
  if (Find(cursor) != nullptr) late_.EndSweep(cursor.host, site, swept_at);
}

void Workload::ReplaceAnalyzer(const Cursor& cursor) {
  const std::scoped_lock lock(mutex_);
  if (Host* const host = Find(cursor)) host->analyzer = std::make_shared<HostAnalyzer>();
}

void Workload::NoteSearched(const Cursor& cursor, SpanId end) {
  const std::scoped_lock lock(mutex_);
  if (Host* const host = Find(cursor)) host->searched = end;
}

void Workload::NoteRecorded(const Cursor& cursor, SpanId span) {
  const std::scoped_lock lock(mutex_);
  Host* const host = Find(cursor);
  if (host == nullptr || span <= host->recorded) return;
  host->recorded = span;
  host->recorded_at = clock_.Steady();
  host->searched = 0;
}

void Workload::ForgetSearches() {
  const std::scoped_lock lock(mutex_);
  for (auto& [id, host] : hosts_) host.searched = 0;
}

void Workload::ForgetSearchesOfLiveHosts() {
  constexpr Micros kLately = 4 * kSpanLength;
  const std::scoped_lock lock(mutex_);
  const Micros now = clock_.Steady();
  for (auto& [id, host] : hosts_) {
    if (host.next > 0 && now - host.recorded_at <= kLately) host.searched = 0;
  }
}

}  // namespace ripplemap::detector
