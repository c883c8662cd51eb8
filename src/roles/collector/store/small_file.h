// Files that are written whole, with a format tag and a checksum.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "roles/collector/store/disk.h"

namespace ripplemap {

// Overwrites the file in place, so a crash can leave it damaged.
void SaveSmallFile(DiskFile& file, std::string_view content);
// Nothing if the file is empty, damaged or unreadable.
std::optional<std::string> LoadSmallFile(const DiskFile& file);

// Both return once the file would survive a power loss.
void SaveDurably(Disk& disk, const std::string& name, std::string_view content);
void SaveNumber(Disk& disk, const std::string& name, uint64_t number);
std::optional<uint64_t> LoadNumber(Disk& disk, const std::string& name);

}  // namespace ripplemap
