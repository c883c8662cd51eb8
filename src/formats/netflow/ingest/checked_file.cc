#include "formats/netflow/ingest/checked_file.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "plumbing/base/file.h"

namespace ripplemap::netflow {
namespace {

// No protobuf field starts with 0xff ten times, so a damaged file does not pass for a bare message: one end
// or the other stops the parser.
constexpr std::string_view kFence = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff";
constexpr size_t kHeaderBytes = kFence.size() + 20;

}  // namespace

std::string WithChecksum(std::string_view content) {
  return fmt::format("{0}RMX1{1:016x}{2}{0}", kFence, XXH3_64bits(content.data(), content.size()), content);
}

std::optional<std::string_view> CheckedContent(std::string_view file) {
  if (file.size() < kHeaderBytes + kFence.size()) return std::nullopt;
  const std::string_view content = file.substr(kHeaderBytes, file.size() - kHeaderBytes - kFence.size());
  if (WithChecksum(content) != file) return std::nullopt;
  return content;
}

std::optional<std::string> ReadIfPresent(const std::filesystem::path& file) try {
  std::error_code error;
  if (!exists(file, error) && !error) return std::nullopt;
  return ReadFile(file);
} catch (const Error& error) {
  throw UnreadFile("{}", error.what());
}

}  // namespace ripplemap::netflow
