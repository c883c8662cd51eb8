#pragma once

#include <google/protobuf/message.h>

#include <string>

namespace ripplemap {

// Protocol Buffers' JSON, on one line, with the .proto's field names and with zeros and empty lists written.
// The library's own printer is too slow for a large answer. Of the well-known types, it knows only Timestamp.
std::string ToJson(const google::protobuf::Message& message);

}  // namespace ripplemap
