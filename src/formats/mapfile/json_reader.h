// Reads protobuf messages from JSON, many times faster than protobuf's own parser.
#pragma once

#include <google/protobuf/message.h>
#include <simdjson.h>

#include <string_view>

namespace ripplemap {

// One parsed JSON object, from which any number of messages can be filled.
class JsonObject {
 public:
  // Skips a byte order mark. Throws Error if the text is not one JSON object.
  explicit JsonObject(std::string_view json);

  bool Has(std::string_view key) const { return object_[key].error() == simdjson::SUCCESS; }

  // Follows protobuf's JSON mapping, and skips unknown fields. Of the well-known types it reads only
  // Timestamp. Throws Error, naming the field, if a value has the wrong type.
  void Fill(google::protobuf::Message& message) const;

 private:
  simdjson::dom::parser parser_;
  simdjson::dom::object object_;
};

}  // namespace ripplemap
