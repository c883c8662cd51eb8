#pragma once

#include "plumbing/base/durable_file.h"
#include "plumbing/base/log.h"

namespace ripplemap::netflow {

// The protobuf message in a DurableFile, or the bare one that 0.3.1 saved. It is empty if the file is absent
// or damaged. Throws Unreadable.
template <typename Message>
Message RecallMessage(const std::filesystem::path& file) {
  Message message;
  const std::string bytes = ReadIfPresent(file).value_or("");
  const std::optional<std::string_view> content = Unframed(bytes);
  // A damaged frame that parses does so as unknown fields.
  if (message.ParseFromString(std::string(content.value_or(bytes))) &&
      (content || Message::GetReflection()->GetUnknownFields(message).empty()))
    return message;
  LogWarning("ignoring a damaged file", {{"file", file.native()}});
  return {};
}

}  // namespace ripplemap::netflow
