#include "roles/collector/store/small_file.h"

#include <absl/strings/numbers.h>

#include <array>

#include "plumbing/base/log.h"

namespace ripplemap {

std::optional<std::string> LoadSmallFile(Disk& disk, const std::string& name) {
  const std::unique_ptr<DiskFile> file = disk.Open(name);
  const std::string bytes = file->Read(0, file->Size());
  if (const std::optional<std::string_view> content = Unframed(bytes)) return std::string(*content);
  if (!bytes.empty()) LogWarning("a damaged file counts as lost", {{"file", name}});
  return std::nullopt;
}

std::optional<uint64_t> LoadNumber(Disk& disk, const std::string& name) {
  const std::optional<std::string> content = LoadSmallFile(disk, name);
  uint64_t number = 0;
  if (!content || !absl::SimpleAtoi(*content, &number)) return std::nullopt;
  return number;
}

void SaveDurably(Disk& disk, const std::string& name, std::string_view content) {
  disk.Replace(name, Framed(content));
}

void SaveNumber(Disk& disk, const std::string& name, uint64_t number) {
  SaveDurably(disk, name, std::to_string(number));
}

void SaveCache(Disk& disk, const std::string& name, std::string_view content) {
  disk.Open(name)->Write(0, std::array<std::string_view, 1>{Framed(content)});
}

}  // namespace ripplemap
