// The envelope of all that controllers store: a format tag, then one Zstandard frame with a checksum.
#pragma once

#include <string>
#include <string_view>

#include "plumbing/base/error.h"

namespace ripplemap {

// What `plain` shares with `base` takes almost no room, but the same base is needed to unpack it.
// Throws Error for more than Unpack takes.
std::string Pack(std::string_view plain, std::string_view base = {});

// Throws Error if `packed` is damaged, in a newer format, or holds over 1 GiB.
std::string Unpack(std::string_view packed, std::string_view base = {});

template <typename Message>
Message ParseMessage(std::string_view plain) {
  Message message;
  if (!message.ParseFromArray(plain.data(), static_cast<int>(plain.size())))
    throw Error("a stored {} is malformed", message.GetTypeName());
  return message;
}

template <typename Message>
Message UnpackMessage(std::string_view packed) {
  return ParseMessage<Message>(Unpack(packed));
}

}  // namespace ripplemap
