#include "formats/mapfile/json_reader.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <google/protobuf/util/time_util.h>

#include <cmath>
#include <limits>
#include <utility>

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;
using google::protobuf::Timestamp;
using Json = simdjson::dom::element;

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Gathers the path to a bad value as it unwinds.
struct BadValue : std::exception {
  explicit BadValue(const char* type) : expected(type) {}

  const char* expected;
  std::string path;
};

template <typename T>
T As(Json json, const char* expected) {
  T value{};
  if (json.get(value) != simdjson::SUCCESS) throw BadValue(expected);
  return value;
}

std::string Text(Json json) { return std::string(As<std::string_view>(json, "text")); }

double Real(Json json) {
  if (!json.is_string()) return As<double>(json, "a number");
  double value = 0;
  if (!absl::SimpleAtod(Text(json), &value)) throw BadValue("a number");
  return value;
}

template <typename T>
T Whole(Json json) {
  if (int64_t plain = 0; json.get(plain) == simdjson::SUCCESS && std::in_range<T>(plain))
    return static_cast<T>(plain);
  if (T quoted = 0; json.is_string() && absl::SimpleAtoi(Text(json), &quoted)) return quoted;
  // Such as 1e3 or 2.0.
  const double real = Real(json);
  const bool fits = real >= static_cast<double>(std::numeric_limits<T>::min()) &&
                    real < std::ldexp(1, std::numeric_limits<T>::digits);
  if (!fits || real != std::floor(real)) throw BadValue("a whole number in range");
  return static_cast<T>(real);
}

// Fields mostly come in the order of their declaration, so `next` is tried first.
const FieldDescriptor* FindField(const Descriptor& type, std::string_view key, int& next) {
  for (int tried = 0; tried < type.field_count(); ++tried) {
    if (next == type.field_count()) next = 0;
    const FieldDescriptor* field = type.field(next++);
    if (field->name() == key || field->json_name() == key) return field;
  }
  return nullptr;
}

void ReadObject(simdjson::dom::object object, Message& message);

// A field of one message. Putting a value sets it, or appends to it if it is repeated.
struct Slot {
  Message& message;
  const Reflection& reflection;
  const FieldDescriptor* field;

  template <typename T>
  using Setter = void (Reflection::*)(Message*, const FieldDescriptor*, T) const;

  template <typename T>
  void Put(T value, Setter<T> set, Setter<T> add) const {
    (reflection.*(field->is_repeated() ? add : set))(&message, field, std::move(value));
  }
};

void ReadMessage(Json json, Message& message) {
  if (message.GetDescriptor() != Timestamp::descriptor())
    return ReadObject(As<simdjson::dom::object>(json, "an object"), message);
  if (!google::protobuf::util::TimeUtil::FromString(Text(json), static_cast<Timestamp*>(&message)))
    throw BadValue("an RFC 3339 time");
}

void ReadValue(Json json, const Slot& slot) {
  const auto& [message, reflection, field] = slot;
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return slot.Put(Whole<int32_t>(json), &Reflection::SetInt32, &Reflection::AddInt32);
    case FieldDescriptor::CPPTYPE_UINT32:
      return slot.Put(Whole<uint32_t>(json), &Reflection::SetUInt32, &Reflection::AddUInt32);
    case FieldDescriptor::CPPTYPE_INT64:
      return slot.Put(Whole<int64_t>(json), &Reflection::SetInt64, &Reflection::AddInt64);
    case FieldDescriptor::CPPTYPE_UINT64:
      return slot.Put(Whole<uint64_t>(json), &Reflection::SetUInt64, &Reflection::AddUInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return slot.Put(Real(json), &Reflection::SetDouble, &Reflection::AddDouble);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return slot.Put(static_cast<float>(Real(json)), &Reflection::SetFloat, &Reflection::AddFloat);
    case FieldDescriptor::CPPTYPE_BOOL:
      return slot.Put(As<bool>(json, "true or false"), &Reflection::SetBool, &Reflection::AddBool);
    case FieldDescriptor::CPPTYPE_ENUM: {
      const auto* named = json.is_string() ? field->enum_type()->FindValueByName(Text(json)) : nullptr;
      if (json.is_string() && named == nullptr) throw BadValue("a name that this program knows");
      return slot.Put(named != nullptr ? named->number() : Whole<int>(json), &Reflection::SetEnumValue,
                      &Reflection::AddEnumValue);
    }
    case FieldDescriptor::CPPTYPE_STRING: {
      std::string text = Text(json);
      if (field->type() == FieldDescriptor::TYPE_BYTES && !absl::Base64Unescape(Text(json), &text))
        throw BadValue("base64");
      return slot.Put(std::move(text), &Reflection::SetString, &Reflection::AddString);
    }
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return ReadMessage(json, field->is_repeated() ? *reflection.AddMessage(&message, field)
                                                    : *reflection.MutableMessage(&message, field));
  }
}

// Every map here has text for its keys.
void ReadMap(simdjson::dom::object entries, const Slot& slot) {
  const Descriptor& type = *slot.field->message_type();
  for (const auto [key, value] : entries) {
    Message& entry = *slot.reflection.AddMessage(&slot.message, slot.field);
    entry.GetReflection()->SetString(&entry, type.map_key(), std::string(key));
    ReadValue(value, {entry, *entry.GetReflection(), type.map_value()});
  }
}

void ReadList(simdjson::dom::array items, const Slot& slot) {
  size_t index = 0;
  try {
    for (const Json item : items) {
      ReadValue(item, slot);
      ++index;
    }
  } catch (BadValue& bad) {
    bad.path.insert(0, fmt::format("[{}]", index));
    throw;
  }
}

void ReadObject(simdjson::dom::object object, Message& message) {
  const Descriptor& type = *message.GetDescriptor();
  const Reflection& reflection = *message.GetReflection();
  int next = 0;
  for (const auto [key, value] : object) {
    const Slot slot = {message, reflection, FindField(type, key, next)};
    if (slot.field == nullptr || value.is_null()) continue;
    try {
      if (slot.field->is_map()) {
        ReadMap(As<simdjson::dom::object>(value, "an object"), slot);
      } else if (slot.field->is_repeated()) {
        ReadList(As<simdjson::dom::array>(value, "a list"), slot);
      } else {
        ReadValue(value, slot);
      }
    } catch (BadValue& bad) {
      bad.path.insert(0, "." + slot.field->name());
      throw;
    }
  }
}

}  // namespace

JsonObject::JsonObject(std::string_view json) {
  if (json.starts_with(kByteOrderMark)) json.remove_prefix(kByteOrderMark.size());
  const simdjson::error_code code = parser_.parse(json.data(), json.size()).get(object_);
  if (code == simdjson::INCORRECT_TYPE) throw Error("it is not a JSON object");
  if (code != simdjson::SUCCESS) throw Error("bad JSON: {}", simdjson::error_message(code));
}

void JsonObject::Fill(Message& message) const {
  try {
    ReadObject(object_, message);
  } catch (const BadValue& bad) {
    throw Error("{}: must be {}", bad.path.substr(1), bad.expected);
  }
}

}  // namespace ripplemap
