#include "formats/mapfile/json_reader.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <google/protobuf/util/time_util.h>

#include <simdjson.h>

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
using Json = simdjson::ondemand::value;
using Object = simdjson::ondemand::object;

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

bool IsText(Json json) { return json.type().value() == simdjson::ondemand::json_type::string; }

double Real(Json json) {
  if (!IsText(json)) return As<double>(json, "a number");
  double value = 0;
  if (!absl::SimpleAtod(Text(json), &value)) throw BadValue("a number");
  return value;
}

template <typename T>
T Whole(Json json) {
  if (IsText(json)) {
    if (T quoted = 0; absl::SimpleAtoi(Text(json), &quoted)) return quoted;
    throw BadValue("a whole number in range");
  }
  if (int64_t plain = 0; json.get(plain) == simdjson::SUCCESS) {
    if (!std::in_range<T>(plain)) throw BadValue("a whole number in range");
    return static_cast<T>(plain);
  }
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

void ReadObject(Object object, Message& message);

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
    return ReadObject(As<Object>(json, "an object"), message);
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
      const bool text = IsText(json);
      const auto* named = text ? field->enum_type()->FindValueByName(Text(json)) : nullptr;
      if (text && named == nullptr) throw BadValue("a name that this program knows");
      return slot.Put(text ? named->number() : Whole<int>(json), &Reflection::SetEnumValue,
                      &Reflection::AddEnumValue);
    }
    case FieldDescriptor::CPPTYPE_STRING: {
      std::string text = Text(json);
      if (field->type() == FieldDescriptor::TYPE_BYTES && !absl::Base64Unescape(std::string(text), &text))
        throw BadValue("base64");
      return slot.Put(std::move(text), &Reflection::SetString, &Reflection::AddString);
    }
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return ReadMessage(json, field->is_repeated() ? *reflection.AddMessage(&message, field)
                                                    : *reflection.MutableMessage(&message, field));
  }
}

// Every map here has text for its keys.
void ReadMap(Object entries, const Slot& slot) {
  const Descriptor& type = *slot.field->message_type();
  for (simdjson::ondemand::field item : entries) {
    Message& entry = *slot.reflection.AddMessage(&slot.message, slot.field);
    entry.GetReflection()->SetString(&entry, type.map_key(), std::string(item.unescaped_key().value()));
    ReadValue(item.value(), {entry, *entry.GetReflection(), type.map_value()});
  }
}

void ReadList(simdjson::ondemand::array items, const Slot& slot) {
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

void ReadField(Json value, const Slot& slot) {
  try {
    if (value.type().value() == simdjson::ondemand::json_type::null) return;
    if (slot.field->is_map()) return ReadMap(As<Object>(value, "an object"), slot);
    if (slot.field->is_repeated()) return ReadList(As<simdjson::ondemand::array>(value, "a list"), slot);
    ReadValue(value, slot);
  } catch (BadValue& bad) {
    bad.path.insert(0, "." + slot.field->name());
    throw;
  }
}

void ReadObject(Object object, Message& message) {
  const auto [type, reflection] = std::pair(message.GetDescriptor(), message.GetReflection());
  int next = 0;
  for (simdjson::ondemand::field item : object) {
    if (const FieldDescriptor* field = FindField(*type, item.unescaped_key(), next))
      ReadField(item.value(), {message, *reflection, field});
  }
}

std::set<std::string> ReadDocument(simdjson::ondemand::document document,
                                   const std::vector<Message*>& messages) {
  std::set<std::string> keys;
  for (simdjson::ondemand::field item : document.get_object()) {
    const std::string& key = *keys.emplace(item.unescaped_key().value()).first;
    for (Message* message : messages) {
      int next = 0;
      const FieldDescriptor* field = FindField(*message->GetDescriptor(), key, next);
      if (field == nullptr) continue;
      ReadField(item.value(), {*message, *message->GetReflection(), field});
      break;
    }
  }
  if (document.current_location().error() == simdjson::SUCCESS)
    throw Error("bad JSON: text follows the object");
  return keys;
}

}  // namespace

std::set<std::string> ReadJsonObject(std::string json, const std::vector<Message*>& messages) {
  if (json.starts_with(kByteOrderMark)) json.erase(0, kByteOrderMark.size());
  json.reserve(json.size() + simdjson::SIMDJSON_PADDING);
  try {
    simdjson::ondemand::parser parser;
    return ReadDocument(parser.iterate(json.data(), json.size(), json.capacity()), messages);
  } catch (const BadValue& bad) {
    throw Error("{}: must be {}", bad.path.substr(1), bad.expected);
  } catch (const simdjson::simdjson_error& error) {
    if (error.error() == simdjson::INCORRECT_TYPE) throw Error("it is not a JSON object");
    throw Error("bad JSON: {}", error.what());
  }
}

}  // namespace ripplemap
