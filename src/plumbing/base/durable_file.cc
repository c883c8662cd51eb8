#include "plumbing/base/durable_file.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

#include "plumbing/base/file.h"

namespace ripplemap {
namespace {

constexpr size_t kHeaderBytes = 39;
constexpr size_t kLengthAt = 5;
constexpr size_t kDigits = 16;
// RMX1 has this at both ends, and no length.
constexpr std::string_view kFence = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff";
constexpr size_t kFencedHeaderBytes = kFence.size() + 4 + kDigits;

uint64_t ChecksumOf(std::string_view content) { return XXH3_64bits(content.data(), content.size()); }

std::string HeaderOf(std::string_view content) {
  return fmt::format("RMF1 {:016x} {:016x}\n", content.size(), ChecksumOf(content));
}

std::optional<std::string_view> Unfenced(std::string_view file) {
  if (file.size() < kFencedHeaderBytes + kFence.size()) return std::nullopt;
  const auto content = file.substr(kFencedHeaderBytes, file.size() - kFencedHeaderBytes - kFence.size());
  if (fmt::format("{0}RMX1{1:016x}{2}{0}", kFence, ChecksumOf(content), content) != file) return std::nullopt;
  return content;
}

}  // namespace

std::optional<std::string> ReadIfPresent(const std::filesystem::path& path) try {
  std::error_code left_to_the_read;
  if (status(path, left_to_the_read).type() == std::filesystem::file_type::not_found) return std::nullopt;
  return ReadFile(path);
} catch (const Error& error) {
  throw Unreadable("{}", error.what());
}

std::string Framed(std::string_view content) { return HeaderOf(content).append(content); }

// A file that was overwritten in place may have the rest of a longer one behind its content.
std::optional<std::string_view> Unframed(std::string_view file) {
  if (file.starts_with(kFence)) return Unfenced(file);
  uint64_t length = 0;
  if (file.size() < kHeaderBytes ||
      !absl::SimpleHexAtoi(std::string(file.substr(kLengthAt, kDigits)), &length))
    return std::nullopt;
  const std::string_view content = file.substr(kHeaderBytes, length);
  if (!file.starts_with(HeaderOf(content))) return std::nullopt;
  return content;
}

std::optional<std::string> DurableFile::Load() const {
  const std::optional<std::string> file = ReadIfPresent(path_);
  if (!file) return std::nullopt;
  const std::optional<std::string_view> content = Unframed(*file);
  if (!content) throw Damaged("{} is damaged", path_.native());
  return std::string(*content);
}

void DurableFile::Save(std::string_view content) const {
  WriteFileDurably(path_, Framed(content), kSecretFile);
}

}  // namespace ripplemap
