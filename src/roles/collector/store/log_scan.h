#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "formats/records/codec.h"
#include "roles/collector/store/disk.h"

namespace ripplemap {

// In a log, each batch follows a marker: the ID of the disk, which agents never learn.
inline constexpr size_t kMarkerBytes = sizeof(uint64_t);

// Some bytes of a log, from a marker on.
struct LogStretch {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// What a scan had to skip.
struct SkippedBytes {
  bool damage = false;
  std::vector<LogStretch> unread;  // where reads failed, so that intact batches may lie there
};

// Reports every intact batch in the stretch, with its own offset. After damage or a failed read it goes on
// from the next marker, so bytes that an agent hid inside one batch can never be taken for another.
SkippedBytes ScanLog(const DiskFile& log, LogStretch stretch, uint64_t marker,
                     const std::function<void(const BatchSummary&, uint64_t offset)>& found);

}  // namespace ripplemap
