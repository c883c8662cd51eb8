#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace ripplemap::netflow {

// What the waiting log should hold. It has a file of its own, since a log that was cut short or deleted can't
// say what it has lost.
struct WaitingTally {
  uint64_t first = 0;  // the position of the oldest entry that is still needed
  uint64_t synced = 0;
  uint64_t end = 0;
  uint64_t records = 0;           // from `first` to `end`
  uint64_t unsynced_records = 0;  // from `synced` to `end`

  // Nothing if the file is missing, or both of its copies are damaged. Throws Unreadable.
  static std::optional<WaitingTally> Load(const std::filesystem::path& file);
  // The file's content, which always has the same length.
  std::string Encode() const;

  std::string_view bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
  static std::optional<WaitingTally> FromBytes(std::string_view bytes);
  // Of two tallies of one log.
  static std::optional<WaitingTally> Later(std::optional<WaitingTally> a, std::optional<WaitingTally> b);

  bool operator==(const WaitingTally&) const = default;
};

}  // namespace ripplemap::netflow
