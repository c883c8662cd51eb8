#include "roles/controller/members/host_reports.h"

#include <absl/random/random.h>

#include "plumbing/base/error.h"

namespace ripplemap::controller {
namespace {
constexpr size_t kMaxReportBytes = 256 << 10;
constexpr size_t kMaxNewsBytes = 8 << 20;
constexpr Micros kKept = kMinute;
}  // namespace

HostReports::HostReports(const Clock& clock) : clock_(clock), run_(absl::Uniform<uint64_t>(absl::BitGen())) {}

void HostReports::Note(const std::string& host, const pb::HostSurvey& report) {
  if (report.ByteSizeLong() > kMaxReportBytes)
    throw Error("a host's report may have at most {} bytes", kMaxReportBytes);
  const absl::MutexLock lock(&mutex_);
  const Micros now = clock_.Steady();
  entries_.erase(std::exchange(serials_[host], ++serial_));
  entries_[serial_] = {host, report, now};
  for (auto oldest = entries_.begin(); now - oldest->second.heard_at > kKept; oldest = entries_.erase(oldest))
    serials_.erase(oldest->second.host);
}

pb::HostNews HostReports::Since(const pb::HostNews::Cursor& cursor) const {
  const absl::MutexLock lock(&mutex_);
  pb::HostNews news;
  news.mutable_cursor()->set_run(run_);
  news.mutable_cursor()->set_serial(cursor.run() == run_ ? cursor.serial() : 0);
  size_t bytes = 0;
  for (auto entry = entries_.upper_bound(news.cursor().serial());
       entry != entries_.end() && bytes < kMaxNewsBytes; ++entry) {
    pb::HostNews::Host& host = *news.add_hosts();
    host.set_name(entry->second.host);
    host.set_age_us(clock_.Steady() - entry->second.heard_at);
    *host.mutable_report() = entry->second.report;
    news.mutable_cursor()->set_serial(entry->first);
    bytes += host.ByteSizeLong();
  }
  return news;
}

}  // namespace ripplemap::controller
