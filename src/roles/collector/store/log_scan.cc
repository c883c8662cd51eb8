#include "roles/collector/store/log_scan.h"

#include <optional>
#include <string_view>

namespace ripplemap {
namespace {

constexpr size_t kSearchBytes = 64 << 10;

std::optional<BatchSummary> BatchAt(const DiskFile& log, uint64_t offset) try {
  const size_t length = BatchLength(log.Read(offset, kBatchPrefixBytes));
  if (length == 0) return std::nullopt;
  return CheckBatch(log.Read(offset, length));
} catch (const Error&) {
  return std::nullopt;
}

uint64_t FindMarker(const DiskFile& log, uint64_t offset, uint64_t end, uint64_t marker) {
  const std::string_view wanted(reinterpret_cast<const char*>(&marker), kMarkerBytes);
  for (; offset < end; offset += kSearchBytes) {
    try {
      const size_t at = log.Read(offset, kSearchBytes + kMarkerBytes).find(wanted);
      if (at != std::string::npos) return offset + at;
    } catch (const Error&) {
      continue;  // an unreadable sector is damage like any other
    }
  }
  return end;
}

}  // namespace

int ScanLog(const DiskFile& log, uint64_t offset, uint64_t marker,
            const std::function<void(const BatchSummary&, uint64_t)>& found) {
  int damaged = 0;
  for (const uint64_t end = log.Size(); offset < end;) {
    if (const std::optional<BatchSummary> batch = BatchAt(log, offset + kMarkerBytes)) {
      found(*batch, offset + kMarkerBytes);
      offset += kMarkerBytes + batch->bytes;
    } else {
      ++damaged;
      offset = FindMarker(log, offset + 1, end, marker);
    }
  }
  return damaged;
}

}  // namespace ripplemap
