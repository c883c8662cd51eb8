#include "roles/collector/store/small_file.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

#include <array>

namespace ripplemap {
namespace {

// "RMF1 <length> <checksum>\n", each number as 16 hexadecimal digits.
constexpr size_t kHeaderBytes = 39;
constexpr size_t kLengthAt = 5;
constexpr size_t kDigits = 16;

std::string HeaderOf(std::string_view content) {
  return fmt::format("RMF1 {:016x} {:016x}\n", content.size(), XXH3_64bits(content.data(), content.size()));
}

}  // namespace

void SaveSmallFile(DiskFile& file, std::string_view content) {
  const std::string header = HeaderOf(content);
  file.Write(0, std::array<std::string_view, 2>{header, content});
}

std::optional<std::string> LoadSmallFile(const DiskFile& file) try {
  const std::string header = file.Read(0, kHeaderBytes);
  uint64_t length = 0;
  if (header.size() < kHeaderBytes || !absl::SimpleHexAtoi(header.substr(kLengthAt, kDigits), &length) ||
      length > file.Size()) {
    return std::nullopt;
  }
  std::string content = file.Read(kHeaderBytes, length);
  if (HeaderOf(content) != header) return std::nullopt;
  return content;
} catch (const Error&) {
  return std::nullopt;
}

void SaveDurably(Disk& disk, const std::string& name, std::string_view content) {
  const std::unique_ptr<DiskFile> file = disk.Open(name);
  SaveSmallFile(*file, content);
  file->Sync();
  disk.SyncNames();
}

void SaveNumber(Disk& disk, const std::string& name, uint64_t number) {
  SaveDurably(disk, name, std::to_string(number));
}

std::optional<uint64_t> LoadNumber(Disk& disk, const std::string& name) {
  const std::optional<std::string> content = LoadSmallFile(*disk.Open(name));
  uint64_t number = 0;
  if (!content || !absl::SimpleAtoi(*content, &number)) return std::nullopt;
  return number;
}

}  // namespace ripplemap
