#include "formats/netflow/ingest/log_files.h"

#include <algorithm>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"

namespace ripplemap::netflow {
namespace {

// Twice what the store keeps free, so that it still has room for the pieces that empty the log.
constexpr uint64_t kMaxReserve = 2048 * kMebibyte;
constexpr uint64_t kReserveDivisor = 50;

}  // namespace

bool Overlaps(const LogParts& parts, uint64_t start, uint64_t end) {
  const auto after = parts.lower_bound(end);
  return after != parts.begin() && std::prev(after)->second > start;
}

std::string LogFileName(uint64_t position, const char* format) {
  return fmt::format("{:020}{}", position, format);
}

void CheckRoomForLog(const std::filesystem::path& folder) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(folder, error);
  if (error) throw Error("{}: {}", folder.native(), error.message());
  if (space.available < std::min(space.capacity / kReserveDivisor, kMaxReserve))
    throw Error("the disk is full");
}

}  // namespace ripplemap::netflow
