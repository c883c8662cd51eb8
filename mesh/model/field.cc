#include "mesh/model/field.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "plumbing/base/error.h"

namespace ripplemesh {
namespace {

using ripplemap::Error;

constexpr size_t kDeepestNesting = 32;

// A pass over the text for what the document parser accepts silently.
class SyntaxCheck : public nlohmann::json_sax<Json> {
 public:
  bool start_object(size_t) override { return Enter(); }
  bool start_array(size_t) override { return Enter(); }
  bool end_object() override { return Leave(); }
  bool end_array() override { return Leave(); }
  bool key(string_t& key) override {
    if (!keys_.back().insert(key).second) throw Error("{}: appears twice in one object", key);
    return true;
  }
  bool parse_error(size_t, const std::string&, const Json::exception& error) override {
    const std::string_view what = error.what();
    throw Error("not JSON: {}", what.substr(what.find(']') + 2));
  }
  bool null() override { return true; }
  bool boolean(bool) override { return true; }
  bool number_integer(number_integer_t) override { return true; }
  bool number_unsigned(number_unsigned_t) override { return true; }
  bool number_float(number_float_t, const string_t&) override { return true; }
  bool string(string_t&) override { return true; }
  bool binary(binary_t&) override { return true; }

 private:
  bool Enter() {
    if (keys_.size() == kDeepestNesting) throw Error("nested more than {} deep", kDeepestNesting);
    keys_.emplace_back();
    return true;
  }
  bool Leave() {
    keys_.pop_back();
    return true;
  }

  std::vector<std::set<std::string>> keys_;
};

}  // namespace

Json ParseJson(std::string_view text) {
  SyntaxCheck check;
  Json::sax_parse(text, &check);
  return Json::parse(text);
}

void Field::AllowOnly(std::initializer_list<std::string_view> keys) const {
  Expect(value_->is_object(), "an object");
  for (const auto& [key, value] : value_->items()) {
    if (std::ranges::find(keys, key) != keys.end()) continue;
    Field(value, PathTo(key)).Fail(fmt::format("unknown field (known here: {})", fmt::join(keys, ", ")));
  }
}

Field Field::Get(const std::string& key) const {
  auto field = Find(key);
  if (!field) throw Error("{}: is missing", PathTo(key));
  return *std::move(field);
}

std::optional<Field> Field::Find(const std::string& key) const {
  Expect(value_->is_object(), "an object");
  const auto found = value_->find(key);
  if (found == value_->end()) return std::nullopt;
  return Field(*found, PathTo(key));
}

std::vector<std::pair<std::string, Field>> Field::Members() const {
  Expect(value_->is_object(), "an object");
  std::vector<std::pair<std::string, Field>> members;
  for (const auto& [key, value] : value_->items()) members.emplace_back(key, Field(value, PathTo(key)));
  return members;
}

std::vector<Field> Field::Items() const {
  Expect(value_->is_array(), "a list");
  std::vector<Field> items;
  for (const Json& item : *value_) {
    const bool named = item.contains("name") && item["name"].is_string();
    const std::string label = named ? item["name"].dump() : std::to_string(items.size());
    items.emplace_back(item, fmt::format("{}[{}]", path_, label));
  }
  return items;
}

std::vector<Field> Field::ItemsOf(const std::string& key) const {
  const auto list = Find(key);
  return list ? list->Items() : std::vector<Field>();
}

std::string Field::Text() const {
  Expect(value_->is_string(), "a string");
  if (*value_ == "") Fail("is empty");
  return value_->get<std::string>();
}

bool Field::Bool() const {
  Expect(value_->is_boolean(), "true or false");
  return value_->get<bool>();
}

double Field::Number(double least, double most) const {
  Expect(value_->is_number(), "a number");
  const auto number = value_->get<double>();
  if (number < least) Fail(fmt::format("must be at least {}, not {}", least, number));
  if (number > most) Fail(fmt::format("must be at most {}, not {}", most, number));
  return number;
}

double Field::Positive() const {
  const double number = Number(-kLargest);
  if (number <= 0) Fail(fmt::format("must be above 0, not {}", number));
  return number;
}

uint32_t Field::Whole(uint32_t least, uint32_t most) const {
  const double number = Number(least, most);
  if (number != std::floor(number)) Fail(fmt::format("must be a whole number, not {}", number));
  return static_cast<uint32_t>(number);
}

void Field::Fail(std::string_view cause) const {
  throw Error("{}: {}", path_.empty() ? "top level" : path_, cause);
}

void Field::Expect(bool holds, std::string_view kind) const {
  if (!holds) Fail(fmt::format("must be {} (found: {})", kind, value_->type_name()));
}

std::string Field::PathTo(const std::string& key) const { return path_.empty() ? key : path_ + "." + key; }

}  // namespace ripplemesh
