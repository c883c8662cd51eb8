// Reads protobuf messages from JSON, several times faster than protobuf's own parser.
#pragma once

#include <google/protobuf/message.h>

#include <set>
#include <string>
#include <vector>

namespace ripplemap {

// Reads one JSON object, giving each key to the first of `messages` that has such a field, and returns the
// keys. It follows protobuf's JSON mapping, and skips unknown fields and a byte order mark. Of the well-known
// types it reads only Timestamp. Throws Error, naming the field, if the text is bad.
std::set<std::string> ReadJsonObject(std::string json,
                                     const std::vector<google::protobuf::Message*>& messages);

}  // namespace ripplemap
