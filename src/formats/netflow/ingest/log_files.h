// What a log of waiting exports and its copy on a peer have in common.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

namespace ripplemap::netflow {

inline constexpr const char* kLogFolder = "waiting";
inline constexpr const char* kLogFormat = ".v3";

// Whole entries, one after another.
struct Stretch {
  uint64_t position = 0;
  std::string bytes;

  uint64_t end() const { return position + bytes.size(); }
};

// Parts of a log that lie apart: the end of each, by its start.
using LogParts = std::map<uint64_t, uint64_t>;

bool Overlaps(const LogParts& parts, uint64_t start, uint64_t end);

std::string LogFileName(uint64_t position, const char* format = kLogFormat);

// Throws Error unless the folder's disk has room for more of a log.
void CheckRoomForLog(const std::filesystem::path& folder);

}  // namespace ripplemap::netflow
