// A checksum for the small files beside the waiting log. Most damage leaves a protobuf message readable.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "plumbing/base/error.h"
#include "plumbing/base/log.h"

namespace ripplemap::netflow {

std::string WithChecksum(std::string_view content);

// What was given to WithChecksum, or nothing if it is damaged.
std::optional<std::string_view> CheckedContent(std::string_view file);

// Returns false if the file is damaged. It also reads the bare messages that 0.3.1 saved.
template <typename Message>
bool ParseChecked(std::string_view file, Message& message) {
  const std::string_view content = CheckedContent(file).value_or(file);
  return message.ParseFromArray(content.data(), static_cast<int>(content.size()));
}

// The file may be intact, so nothing may go on without it, or write over it.
struct UnreadFile : Error {
  using Error::Error;
};

// Nothing if there is no such file. Throws UnreadFile.
std::optional<std::string> ReadIfPresent(const std::filesystem::path& file);

// An empty message if the file is absent or damaged. Throws UnreadFile.
template <typename Message>
Message RecallMessage(const std::filesystem::path& file) {
  Message message;
  const std::optional<std::string> content = ReadIfPresent(file);
  if (!content || ParseChecked(*content, message)) return message;
  LogWarning("ignoring a damaged file", {{"file", file.native()}});
  return {};
}

}  // namespace ripplemap::netflow
