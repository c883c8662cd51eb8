#include "roles/collector/store/reprieves.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

namespace ripplemap {
namespace {

constexpr Micros kShortReprieve = kHour;
constexpr const char* kInfix = ".until-";

std::string NameOf(SegmentId segment, int64_t end) { return fmt::format("{:012}{}{}", segment, kInfix, end); }

}  // namespace

// A log that is still there has the whole site's records. If it got the full retention, one host whose clock
// is nearly that slow would double the size of every collector's logs.
Micros ReprieveFor(SegmentId segment, Micros now, Micros retention) {
  const Micros least = std::min(retention / 2, kShortReprieve);
  const Micros left = SpanStart(FirstSpanOf(segment + 1)) + retention - now;
  if (left >= least) return 0;
  return now + (left < -least ? retention : least);
}

Reprieves::Reprieves(Disk& disk) : disk_(disk) {
  for (const Disk::Entry& file : disk.List()) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(file.name, kInfix);
    SegmentId segment = 0;
    int64_t end = 0;
    if (!absl::SimpleAtoi(parts.first, &segment) || !absl::SimpleAtoi(parts.second, &end)) continue;
    const auto [known, first] = ends_.try_emplace(segment, end);
    if (first) continue;
    disk.Remove(NameOf(segment, std::min(known->second, end)));
    known->second = std::max(known->second, end);
  }
}

void Reprieves::Extend(SegmentId segment, Micros until) {
  const Micros before = EndOf(segment);
  if (until <= before) return;
  const int64_t end = (until - 1) / kMinute + 1;
  disk_.Open(NameOf(segment, end));
  disk_.SyncNames();
  if (before > 0) disk_.Remove(NameOf(segment, before / kMinute));
  const std::scoped_lock lock(mutex_);
  ends_[segment] = end;
}

void Reprieves::RemoveEnded(Micros now) {
  std::unique_lock lock(mutex_);
  const auto ends = ends_;
  std::erase_if(ends_, [&](const auto& entry) { return entry.second <= now / kMinute; });
  lock.unlock();
  for (const auto& [segment, end] : ends) {
    if (end <= now / kMinute) disk_.Remove(NameOf(segment, end));
  }
}

Micros Reprieves::EndOf(SegmentId segment) const {
  const std::scoped_lock lock(mutex_);
  const auto found = ends_.find(segment);
  return found == ends_.end() ? 0 : found->second * kMinute;
}

}  // namespace ripplemap
