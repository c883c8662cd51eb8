// A file's content twice, in different blocks of the disk, so that damage to one place loses nothing.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "plumbing/base/durable_file.h"

namespace ripplemap::netflow {

inline constexpr size_t kBlockBytes = 4096;

// Unframed reads its first copy.
inline std::string FramedTwice(std::string_view content) {
  const std::string copy = Framed(content);
  return copy + std::string(kBlockBytes - copy.size() % kBlockBytes, '\0') + copy;
}

// Nothing if each copy is damaged. It also reads what Framed gave.
inline std::optional<std::string_view> EitherCopy(std::string_view file) {
  for (size_t at = 0; at < file.size(); at += kBlockBytes) {
    if (const auto content = Unframed(file.substr(at))) return content;
  }
  return std::nullopt;
}

}  // namespace ripplemap::netflow
