#pragma once

#include <cstdint>
#include <functional>

#include "formats/records/codec.h"
#include "roles/collector/store/disk.h"

namespace ripplemap {

// In a log, each batch follows a marker: the ID of the disk, which agents never learn.
inline constexpr size_t kMarkerBytes = sizeof(uint64_t);

// Reports every intact batch from `offset` on, with its own offset. After damage it goes on from the next
// marker, so bytes that an agent hid inside one batch can never be taken for another. Returns how many
// damaged stretches it skipped.
int ScanLog(const DiskFile& log, uint64_t offset, uint64_t marker,
            const std::function<void(const BatchSummary&, uint64_t offset)>& found);

}  // namespace ripplemap
