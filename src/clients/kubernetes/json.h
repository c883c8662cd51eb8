// Reads JSON as Kubernetes writes it, which leaves out every field that is empty.
#pragma once

#include <simdjson.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "plumbing/base/time.h"

namespace ripplemap::kubernetes {

using Labels = std::map<std::string, std::string, std::less<>>;

// A view into a parser's last document. What is missing, or of another type, reads as empty, 0 or false.
class Json {
 public:
  explicit Json(simdjson::simdjson_result<simdjson::dom::element> value) : value_(value) {}

  Json operator[](std::string_view key) const { return Json(value_[key]); }
  bool Exists() const { return value_.error() == simdjson::SUCCESS && !value_.is_null(); }
  std::string_view Text() const { return As<std::string_view>(); }
  std::string String() const { return std::string(Text()); }
  int64_t Number() const { return As<int64_t>(); }
  bool IsTrue() const { return As<bool>(); }
  Micros Time() const;
  std::vector<Json> Items() const;
  Labels Pairs() const;

 private:
  template <typename Value>
  Value As() const {
    Value value{};
    return value_.get(value) == simdjson::SUCCESS ? value : Value{};
  }

  simdjson::simdjson_result<simdjson::dom::element> value_;
};

class JsonParser {
 public:
  // Ends the views into its last document. Throws Error unless the text is a JSON object.
  Json Parse(std::string_view text);

 private:
  simdjson::dom::parser parser_;
};

}  // namespace ripplemap::kubernetes
