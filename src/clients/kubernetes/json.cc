#include "clients/kubernetes/json.h"

#include <absl/time/time.h>

#include "plumbing/base/error.h"

namespace ripplemap::kubernetes {

Micros Json::Time() const {
  absl::Time time;
  return absl::ParseTime(absl::RFC3339_full, String(), &time, nullptr) ? absl::ToUnixMicros(time) : 0;
}

std::vector<Json> Json::Items() const {
  std::vector<Json> items;
  simdjson::dom::array array;
  if (value_.get(array) != simdjson::SUCCESS) return items;
  items.reserve(array.size());
  for (const simdjson::dom::element item : array) items.emplace_back(simdjson::dom::element(item));
  return items;
}

Labels Json::Pairs() const {
  Labels pairs;
  simdjson::dom::object object;
  if (value_.get(object) != simdjson::SUCCESS) return pairs;
  for (auto pair = object.begin(); pair != object.end(); ++pair)
    pairs.emplace(pair.key(), Json(pair.value()).Text());
  return pairs;
}

Json JsonParser::Parse(std::string_view text) {
  const auto document = parser_.parse(text.data(), text.size());
  if (!document.is_object()) throw Error("the API server's answer is not a JSON object");
  return Json(document);
}

}  // namespace ripplemap::kubernetes
