// The files of a collector's disk that are written whole, in the frame of plumbing/base/durable_file.h.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "roles/collector/store/disk.h"

namespace ripplemap {

// Nothing if the file is absent or damaged, as on a new disk. Both throw Unreadable if a read fails.
std::optional<std::string> LoadSmallFile(Disk& disk, const std::string& name);
std::optional<uint64_t> LoadNumber(Disk& disk, const std::string& name);

// Both replace the file in one step, and return once it would survive a power loss.
void SaveDurably(Disk& disk, const std::string& name, std::string_view content);
void SaveNumber(Disk& disk, const std::string& name, uint64_t number);

// For what can be computed again from the logs. It takes no sync, so a crash can leave it damaged.
void SaveCache(Disk& disk, const std::string& name, std::string_view content);

}  // namespace ripplemap
