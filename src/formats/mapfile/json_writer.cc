#include "formats/mapfile/json_writer.h"

#include <absl/strings/escaping.h>
#include <fmt/compile.h>
#include <fmt/format.h>
#include <google/protobuf/reflection.h>
#include <google/protobuf/util/time_util.h>

#include <cmath>

#include "plumbing/base/printable.h"

namespace ripplemap {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;
using google::protobuf::Timestamp;

// A field's value, or one of a repeated field's.
struct Value {
  const Message& message;
  const Reflection& reflection;
  const FieldDescriptor* field;
  int index = 0;

  template <typename T>
  T Get(T (Reflection::*single)(const Message&, const FieldDescriptor*) const,
        T (Reflection::*repeated)(const Message&, const FieldDescriptor*, int) const) const {
    return field->is_repeated() ? (reflection.*repeated)(message, field, index)
                                : (reflection.*single)(message, field);
  }
};

class Writer {
 public:
  void PutMessage(const Message& message) {
    const google::protobuf::Descriptor* type = message.GetDescriptor();
    if (type == Timestamp::descriptor()) {
      return PutText(google::protobuf::util::TimeUtil::ToString(static_cast<const Timestamp&>(message)));
    }
    const Reflection& reflection = *message.GetReflection();
    out_.push_back('{');
    for (int i = 0; i < type->field_count(); ++i) {
      const FieldDescriptor* field = type->field(i);
      if (field->has_presence() && !reflection.HasField(message, field)) continue;
      PutText(field->name());
      out_.push_back(':');
      field->is_repeated() ? PutList({message, reflection, field}) : PutValue({message, reflection, field});
      out_.push_back(',');
    }
    Close('}');
  }

  std::string Finish() const { return EscapeOddLetters(fmt::to_string(out_)); }

 private:
  void PutList(Value value) {
    const bool map = value.field->is_map();
    out_.push_back(map ? '{' : '[');
    for (const int size = value.reflection.FieldSize(value.message, value.field); value.index < size;
         ++value.index) {
      map ? PutMapEntry(value.reflection.GetRepeatedMessage(value.message, value.field, value.index))
          : PutValue(value);
      out_.push_back(',');
    }
    Close(map ? '}' : ']');
  }

  // Every map here has text for its keys.
  void PutMapEntry(const Message& entry) {
    PutValue({entry, *entry.GetReflection(), entry.GetDescriptor()->map_key()});
    out_.push_back(':');
    PutValue({entry, *entry.GetReflection(), entry.GetDescriptor()->map_value()});
  }

  void PutValue(const Value& value) {
    const auto& [message, reflection, field, index] = value;
    switch (field->cpp_type()) {
      case FieldDescriptor::CPPTYPE_INT32:
        return Put(value.Get(&Reflection::GetInt32, &Reflection::GetRepeatedInt32));
      case FieldDescriptor::CPPTYPE_UINT32:
        return Put(value.Get(&Reflection::GetUInt32, &Reflection::GetRepeatedUInt32));
      case FieldDescriptor::CPPTYPE_INT64:
        return PutText(std::to_string(value.Get(&Reflection::GetInt64, &Reflection::GetRepeatedInt64)));
      case FieldDescriptor::CPPTYPE_UINT64:
        return PutText(std::to_string(value.Get(&Reflection::GetUInt64, &Reflection::GetRepeatedUInt64)));
      case FieldDescriptor::CPPTYPE_DOUBLE:
        return PutReal(value.Get(&Reflection::GetDouble, &Reflection::GetRepeatedDouble));
      case FieldDescriptor::CPPTYPE_FLOAT:
        return PutReal(value.Get(&Reflection::GetFloat, &Reflection::GetRepeatedFloat));
      case FieldDescriptor::CPPTYPE_BOOL:
        return Put(value.Get(&Reflection::GetBool, &Reflection::GetRepeatedBool));
      case FieldDescriptor::CPPTYPE_ENUM: {
        const int number = value.Get(&Reflection::GetEnumValue, &Reflection::GetRepeatedEnumValue);
        const auto* known = field->enum_type()->FindValueByNumber(number);
        return known == nullptr ? Put(number) : PutText(known->name());
      }
      case FieldDescriptor::CPPTYPE_STRING: {
        const std::string& text =
            field->is_repeated() ? reflection.GetRepeatedStringReference(message, field, index, &scratch_)
                                 : reflection.GetStringReference(message, field, &scratch_);
        return field->type() == FieldDescriptor::TYPE_BYTES ? PutText(absl::Base64Escape(text))
                                                            : PutText(text);
      }
      case FieldDescriptor::CPPTYPE_MESSAGE:
        return PutMessage(field->is_repeated() ? reflection.GetRepeatedMessage(message, field, index)
                                               : reflection.GetMessage(message, field));
    }
  }

  void Put(auto number) { fmt::format_to(fmt::appender(out_), FMT_COMPILE("{}"), number); }

  void PutReal(std::floating_point auto number) {
    if (std::isfinite(number)) return Put(number);
    PutText(std::isnan(number) ? "NaN" : number > 0 ? "Infinity" : "-Infinity");
  }

  void PutText(std::string_view text) {
    out_.push_back('"');
    for (const char letter : text) {
      if (static_cast<unsigned char>(letter) < ' ' || letter == '<' || letter == '>') {
        fmt::format_to(fmt::appender(out_), "\\u{:04x}", static_cast<int>(letter));
        continue;
      }
      if (letter == '"' || letter == '\\') out_.push_back('\\');
      out_.push_back(letter);
    }
    out_.push_back('"');
  }

  // Takes the place of the last comma.
  void Close(char bracket) {
    if (out_[out_.size() - 1] == ',') out_.resize(out_.size() - 1);
    out_.push_back(bracket);
  }

  fmt::memory_buffer out_;
  std::string scratch_;
};

}  // namespace

std::string ToJson(const Message& message) {
  Writer writer;
  writer.PutMessage(message);
  return writer.Finish();
}

}  // namespace ripplemap
