#include "roles/collector/store/log_scan.h"

#include <algorithm>
#include <optional>
#include <string_view>

namespace ripplemap {
namespace {

constexpr size_t kSearchBytes = 64 << 10;

std::optional<BatchSummary> BatchAt(const DiskFile& log, uint64_t offset, bool& failed) try {
  const size_t length = BatchLength(log.Read(offset, kBatchPrefixBytes));
  if (length == 0) return std::nullopt;
  return CheckBatch(log.Read(offset, length));
} catch (const Unreadable&) {
  failed = true;
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

uint64_t FindMarker(const DiskFile& log, uint64_t offset, uint64_t end, uint64_t marker, bool& failed) {
  const std::string_view wanted(reinterpret_cast<const char*>(&marker), kMarkerBytes);
  for (; offset < end; offset += kSearchBytes) {
    try {
      const size_t at = log.Read(offset, kSearchBytes + kMarkerBytes).find(wanted);
      if (at != std::string::npos) return std::min(offset + at, end);
    } catch (const Unreadable&) {
      failed = true;
    }
  }
  return end;
}

}  // namespace

SkippedBytes ScanLog(const DiskFile& log, LogStretch stretch, uint64_t marker,
                     const std::function<void(const BatchSummary&, uint64_t)>& found) {
  SkippedBytes skipped;
  for (uint64_t offset = stretch.begin; offset < stretch.end;) {
    bool failed = false;
    if (const std::optional<BatchSummary> batch = BatchAt(log, offset + kMarkerBytes, failed)) {
      found(*batch, offset + kMarkerBytes);
      offset += kMarkerBytes + batch->bytes;
      continue;
    }
    const uint64_t next = FindMarker(log, offset + 1, stretch.end, marker, failed);
    if (failed) skipped.unread.push_back({offset, next});
    skipped.damage |= !failed;
    offset = next;
  }
  return skipped;
}

}  // namespace ripplemap
