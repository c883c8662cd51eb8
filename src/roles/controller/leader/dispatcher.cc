#include "roles/controller/leader/dispatcher.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/span/believed_span.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "roles/controller/leader/balance.h"
#include "roles/controller/shard/pieces.h"

namespace ripplemap::controller {
namespace {

// What a host costs a detector apart from its records, in records a second.
constexpr double kIdleHostLoad = 100;
constexpr double kUsualLagSeconds = 10;
constexpr Micros kLongestVouch = 10 * kMinute;
constexpr size_t kBriefingBytesPerReply = 16 * kMebibyte;
// While the mapper is this far behind, detectors keep their reports and send them again.
constexpr size_t kWaitingReportsPerHost = 24;

}  // namespace

Dispatcher::Dispatcher(const Clock& clock, uint64_t term, uint64_t lineage,
                       std::shared_ptr<const Catalog> catalog, const std::vector<SpanId>& saved,
                       uint32_t shards, const std::set<HostId>& unread_pasts, Sweeps sweeps)
    : clock_(clock),
      term_(term),
      lineage_(lineage),
      shards_(shards),
      roll_call_end_(clock.Steady() + kRollCall),
      sweeps_(std::move(sweeps)) {
  SetCatalog(std::move(catalog));
  for (HostId id = 0; id < saved.size(); ++id) {
    Host& host = hosts_.at(id);
    host.received = host.saved = saved[id];
    host.past_unread = unread_pasts.contains(id);
  }
}

pb::SyncReply Dispatcher::Sync(const std::string& detector, pb::SyncRequest request) {
  const std::scoped_lock lock(mutex_);
  const Micros correction = clocks_.NoteDetector(
      detector, {.machine = request.machine(), .kernel = request.kernel()}, request.clock_us());
  Detector heard{
      .site = request.site(), .heard_at = clock_.Steady(), .lag_s = request.lag_s(), .shed = request.shed()};
  Detector& known = detectors_[detector];
  for (const auto& [site, reason] : request.unreadable_sites()) {
    const auto before = known.outages.find(site);
    heard.outages[site] = {.reason = reason,
                           .since = before == known.outages.end() ? heard.heard_at : before->second.since};
  }
  known = std::move(heard);
  const bool same_term = request.term() == term_;
  NoteHeld(detector, request);

  pb::SyncReply reply;
  if (same_term && reports_.size() < kWaitingReportsPerHost * hosts_.size()) {
    Receive(detector, request);
    reply.set_late_serial(request.late_serial());
  }
  reply.set_term(term_);
  reply.set_shards(shards_);
  reply.set_lineage(lineage_);
  reply.set_clock_correction_us(correction);
  if (!same_term || request.catalog_version() != catalog_->data().version()) {
    *reply.mutable_catalog() = catalog_->data();
    reply.mutable_earlier_catalogs()->Assign(earlier_catalogs_.begin(), earlier_catalogs_.end());
  }
  std::vector<HostId> assigned;
  for (HostId id = 0; id < hosts_.size(); ++id) {
    if (hosts_[id].detector != detector) continue;
    pb::SyncReply::Assignment& assignment = *reply.add_assignments();
    assignment.set_host(id);
    assignment.set_received(hosts_[id].received);
    assignment.set_saved(hosts_[id].saved);
    assignment.set_past_unread(hosts_[id].past_unread);
    assigned.push_back(id);
  }
  for (const auto& [site, time] : sweeps_.OldestOf(assigned)) (*reply.mutable_swept_at_us())[site] = time;
  reply.set_briefing_serial(same_term ? request.briefing_serial() : 0);
  Brief(detector, reply);
  return reply;
}

void Dispatcher::NoteHeld(const std::string& detector, const pb::SyncRequest& request) {
  for (const pb::SyncRequest::Held& held : request.held()) {
    if (held.host() >= hosts_.size() || catalog_->host(held.host()).retired()) continue;
    Host& host = hosts_[held.host()];
    if (host.detector.empty()) Assign(host, detector);
    if (host.detector != detector) continue;
    host.read_until =
        std::max(host.read_until, clock_.Steady() + std::min(held.read_for_us(), kLongestVouch));
    if (held.has_records_per_s() && std::isfinite(held.records_per_s()))
      host.records_per_s = std::max(0.0, held.records_per_s());
  }
}

void Dispatcher::Receive(const std::string& detector, pb::SyncRequest& request) {
  const SpanId last_believed = LastBelievedSpan(Now());
  const auto is_sound = [&](const pb::DividedReport& report) {
    return report.host() < hosts_.size() && report.span() <= last_believed &&
           std::cmp_equal(report.shares().sizes_size(), shards_) && IsWellFormed(report.shares());
  };
  for (pb::DividedReport& report : *request.mutable_late_reports()) {
    if (!is_sound(report)) continue;
    if (report.ends_past()) hosts_[report.host()].past_unread = false;
    if (report.swept_at_us() > 0) sweeps_.Note({report.host(), report.swept_site(), report.swept_at_us()});
    reports_.push_back(std::move(report));
  }
  for (pb::DividedReport& report : *request.mutable_reports()) {
    if (!is_sound(report)) continue;
    Host& host = hosts_[report.host()];
    if (host.detector != detector || report.span() <= host.received) continue;
    host.received = report.span();
    reports_.push_back(std::move(report));
  }
}

void Dispatcher::Brief(const std::string& detector, pb::SyncReply& reply) const {
  std::vector<const Host*> due;
  for (const Host& host : hosts_) {
    if (host.detector == detector && host.briefing_serial > reply.briefing_serial()) due.push_back(&host);
  }
  std::ranges::sort(due, {}, &Host::briefing_serial);
  size_t bytes = 0;
  for (const Host* host : due) {
    *reply.add_briefings() = host->briefing;
    reply.set_briefing_serial(host->briefing_serial);
    bytes += host->briefing.size();
    if (bytes >= kBriefingBytesPerReply) break;
  }
}

void Dispatcher::Assign(Host& host, const std::string& detector) {
  if (host.detector == detector) return;
  host.detector = detector;
  if (host.briefing_serial != 0) host.briefing_serial = ++last_serial_;
}

void Dispatcher::VoidPositionsAhead() {
  const SpanId last_believed = LastBelievedSpan(Now());
  size_t voided = 0;
  for (Host& host : hosts_) {
    if (host.received <= last_believed) continue;
    host.received = host.saved = -1;
    ++voided;
  }
  if (voided > 0) LogWarning("the clocks were set back, so tests begin again", {{"hosts", voided}});
}

void Dispatcher::Rebalance() {
  const std::scoped_lock lock(mutex_);
  const Micros now = clock_.Steady();
  std::erase_if(detectors_, [&](const auto& entry) {
    const bool gone = now - entry.second.heard_at > kDetectorTimeout;
    if (gone) clocks_.ForgetDetector(entry.first);
    return gone;
  });
  if (now < roll_call_end_ || detectors_.empty()) return;
  VoidPositionsAhead();
  std::vector<std::string> names;
  std::vector<std::string> sites;
  std::map<std::string, std::vector<size_t>> unfit;  // by site
  for (const auto& [name, detector] : detectors_) {
    for (const auto& [site, outage] : detector.outages) {
      if (now - outage.since >= kDetectorTimeout) unfit[site].push_back(names.size());
    }
    names.push_back(name);
    sites.push_back(detector.site);
  }
  std::vector<Host*> active;
  std::vector<Placement> placements;
  for (HostId id = 0; id < hosts_.size(); ++id) {
    if (catalog_->host(id).retired()) continue;
    const auto found = std::ranges::find(names, hosts_[id].detector);
    active.push_back(&hosts_[id]);
    const std::string& site = catalog_->host(id).site();
    placements.push_back(
        {.site = site,
         .load = kIdleHostLoad + hosts_[id].records_per_s,
         .detector = found == names.end() ? Placement::kNowhere : static_cast<size_t>(found - names.begin()),
         .unfit = unfit[site]});
  }
  Balance(sites, placements);
  for (size_t i = 0; i < active.size(); ++i) Assign(*active[i], names[placements[i].detector]);
}

void Dispatcher::SetCatalog(std::shared_ptr<const Catalog> catalog, std::vector<pb::Catalog> earlier) {
  const std::scoped_lock lock(mutex_);
  catalog_ = std::move(catalog);
  earlier_catalogs_ = std::move(earlier);
  hosts_.resize(catalog_->host_count());
  for (HostId id = 0; id < hosts_.size(); ++id) {
    if (catalog_->host(id).retired()) hosts_[id].detector.clear();
  }
}

void Dispatcher::AddBriefings(std::map<HostId, std::string> briefings) {
  const std::scoped_lock lock(mutex_);
  while (!briefings.empty()) {
    auto briefing = briefings.extract(briefings.begin());
    Host& host = hosts_.at(briefing.key());
    host.briefing = std::move(briefing.mapped());
    host.briefing_serial = ++last_serial_;
  }
}

void Dispatcher::SetSaved(const std::vector<SpanId>& saved) {
  const std::scoped_lock lock(mutex_);
  for (HostId id = 0; id < saved.size(); ++id) {
    Host& host = hosts_.at(id);
    if (saved[id] <= host.received) host.saved = saved[id];  // or else it is void
  }
}

std::vector<pb::DividedReport> Dispatcher::TakeReports() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(reports_, {});
}

bool Dispatcher::HasWholeSpan(SpanId span) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count(hosts_, span, &Host::received) > 0 &&
         std::ranges::count(hosts_, span - 1, &Host::received) == 0;
}

bool Dispatcher::HasCaughtUp() const {
  const std::scoped_lock lock(mutex_);
  for (HostId id = 0; id < hosts_.size(); ++id) {
    if (catalog_->host(id).retired()) continue;
    const auto detector = detectors_.find(hosts_[id].detector);
    if (hosts_[id].past_unread || detector == detectors_.end() || detector->second.lag_s > kUsualLagSeconds)
      return false;
  }
  return true;
}

bool Dispatcher::HasDetectors() const {
  const std::scoped_lock lock(mutex_);
  return clock_.Steady() < roll_call_end_ ||
         std::ranges::any_of(detectors_, [this](const auto& entry) { return IsHeard(entry.second); });
}

bool Dispatcher::IsHeard(const Detector& detector) const {
  return clock_.Steady() - detector.heard_at < kLongestSilence;
}

std::set<HostId> Dispatcher::UnreadHosts(const std::string& site) const {
  const std::scoped_lock lock(mutex_);
  std::set<HostId> unread;
  for (HostId id = 0; id < hosts_.size(); ++id) {
    if (catalog_->host(id).site() != site || catalog_->host(id).retired()) continue;
    const auto detector = detectors_.find(hosts_[id].detector);
    if (detector == detectors_.end() || !IsHeard(detector->second) ||
        clock_.Steady() >= hosts_[id].read_until)
      unread.insert(id);
  }
  return unread;
}

std::string Dispatcher::WhyUnread(const std::string& site) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, detector] : detectors_) {
    const auto outage = detector.outages.find(site);
    for (HostId id = 0; outage != detector.outages.end() && id < hosts_.size(); ++id) {
      if (hosts_[id].detector == name && catalog_->host(id).site() == site)
        return fmt::format("detector {} {}", name, outage->second.reason);
    }
  }
  return {};
}

bool Dispatcher::WaitsForASite(const std::string& detector) const {
  const std::scoped_lock lock(mutex_);
  const auto found = detectors_.find(detector);
  return found != detectors_.end() && !found->second.outages.empty();
}

std::vector<pb::ClusterStatus::Detector> Dispatcher::Detectors() const {
  const std::scoped_lock lock(mutex_);
  std::vector<pb::ClusterStatus::Detector> list;
  for (const auto& [name, detector] : detectors_) {
    pb::ClusterStatus::Detector& entry = list.emplace_back();
    entry.set_name(name);
    entry.set_site(detector.site);
    entry.set_lag_s(detector.lag_s);
    entry.set_shed(detector.shed);
    for (const Host& host : hosts_) {
      if (host.detector != name) continue;
      entry.set_hosts(entry.hosts() + 1);
      entry.set_records_per_s(entry.records_per_s() + host.records_per_s);
    }
  }
  return list;
}

}  // namespace ripplemap::controller
