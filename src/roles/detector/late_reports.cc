#include "roles/detector/late_reports.h"

#include <algorithm>
#include <utility>

#include "plumbing/base/file.h"
#include "roles/detector/divide_report.h"

namespace ripplemap::detector {
namespace {

constexpr Micros kKeptFor = 15 * kMinute;
constexpr uint64_t kMostWaiting = 4096;
constexpr uint64_t kMostUnsaved = 16 * kMostWaiting;
constexpr size_t kBytesPerRequest = 4 * kMebibyte;

}  // namespace

void LateReports::Add(HostId host, SpanId span, pb::HostSummary sightings) {
  pb::HostReport report;
  report.set_host(host);
  report.set_span(span);
  report.set_late(true);
  *report.mutable_sightings() = std::move(sightings);
  entries_.push_back({.report = report.SerializeAsString(), .serial = ++last_serial_});
  bytes_ += entries_.back().report.size();
}

void LateReports::clear() {
  entries_.clear();
  bytes_ = 0;
}

void LateReports::EndPast(HostId host, PastBounds bounds) {
  Add(host, 0, {});
  entries_.back().ends_past = true;
  entries_.back().bounds = bounds;
}

void LateReports::EndSweep(HostId host, const std::string& site, Micros swept_at) {
  Add(host, 0, {});
  entries_.back().swept_at = swept_at;
  entries_.back().swept_site = site;
}

bool LateReports::full() const {
  const auto count_after = [this](uint64_t serial) {
    return static_cast<uint64_t>(entries_.end() -
                                 std::ranges::upper_bound(entries_, serial, {}, &Entry::serial));
  };
  return bytes_ >= kMostBytes || count_after(taken_serial_) >= kMostWaiting ||
         count_after(saved_serial_) >= kMostUnsaved;
}

void LateReports::AddTo(pb::SyncRequest& request, uint32_t shards) const {
  size_t bytes = 0;
  for (const Entry& entry : entries_) {
    if (entry.serial <= taken_serial_ || bytes >= kBytesPerRequest) continue;
    pb::DividedReport& divided = *request.add_late_reports() = DivideEncodedReport(entry.report, shards);
    divided.set_ends_past(entry.ends_past);
    divided.set_first_kept_span(entry.bounds.first_kept);
    divided.set_first_held_span(entry.bounds.first_held);
    divided.set_swept_at_us(entry.swept_at);
    divided.set_swept_site(entry.swept_site);
    bytes += divided.ByteSizeLong();
    request.set_late_serial(entry.serial);
  }
}

void LateReports::FollowSaves(const pb::SyncReply& reply) {
  const auto has_passed = [this](const pb::SyncReply::Assignment& assignment) {
    const auto awaited = awaited_positions_.find(assignment.host());
    return awaited != awaited_positions_.end() && assignment.saved() > awaited->second;
  };
  if (std::ranges::any_of(reply.assignments(), has_passed)) saved_serial_ = awaited_serial_;
  if (saved_serial_ == awaited_serial_) {
    awaited_serial_ = taken_serial_;
    awaited_positions_.clear();
  }
  if (saved_serial_ == awaited_serial_) return;
  for (const pb::SyncReply::Assignment& assignment : reply.assignments()) {
    SpanId& position = awaited_positions_.try_emplace(assignment.host(), assignment.received()).first->second;
    position = std::min(position, assignment.received());  // which falls if the clocks are set back
  }
}

void LateReports::Follow(const pb::SyncReply& reply, bool new_term, Micros now) {
  taken_serial_ = new_term ? 0 : std::max(taken_serial_, reply.late_serial());
  if (new_term) saved_serial_ = awaited_serial_ = 0;
  FollowSaves(reply);
  for (Entry& entry : entries_) {
    if (entry.serial <= taken_serial_ && !entry.first_taken_at) entry.first_taken_at = now;
  }
  // Without a sweep, the next detector only looks further back.
  std::erase_if(entries_, [&](const Entry& entry) {
    const bool is_old = now - entry.first_taken_at.value_or(now) > kKeptFor;
    const bool goes =
        entry.serial <= saved_serial_ ? is_old || bytes_ > kMostBytes / 2 : is_old && entry.swept_at != 0;
    if (goes) bytes_ -= entry.report.size();
    return goes;
  });
}

}  // namespace ripplemap::detector
