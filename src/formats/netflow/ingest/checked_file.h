// A checksum for the small files beside the waiting log. Most damage leaves a protobuf message readable.
#pragma once

#include <optional>
#include <string>
#include <string_view>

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

}  // namespace ripplemap::netflow
