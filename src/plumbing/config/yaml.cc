#include "plumbing/config/yaml.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <google/protobuf/util/json_util.h>
#include <yaml-cpp/yaml.h>

#include <cmath>
#include <set>

#include "plumbing/base/error.h"
#include "plumbing/yaml/documents.h"

namespace ripplemap {
namespace {
using google::protobuf::Message;
using Field = google::protobuf::FieldDescriptor;

// Aliases let a short file stand for a huge one, so values are counted as they are read.
constexpr size_t kMaxValues = 5'000'000;

class Reader {
 public:
  explicit Reader(std::string file) : file_(std::move(file)) {}

  void ReadMessage(const YAML::Node& node, const std::string& path, Message& message) {
    if (node.IsNull()) return;
    ForEachEntry(node, path, [&](const YAML::Node& key, const YAML::Node& value, const std::string& inner) {
      ReadField(value, inner, FindField(key, inner, message), message);
    });
  }

 private:
  [[noreturn]] void Fail(const YAML::Node& node, const std::string& path, std::string_view cause) const {
    throw Error("{}:{}: {}{}{}", file_, node.Mark().line + 1, path, path.empty() ? "" : ": ", cause);
  }

  template <typename Visit>
  void ForEachEntry(const YAML::Node& node, const std::string& path, Visit visit) const {
    if (!node.IsMap()) Fail(node, path, "expected fields, as in \"name: value\"");
    std::set<std::string> seen;
    for (const auto& entry : node) {
      const std::string inner = (path.empty() ? "" : path + ".") + entry.first.Scalar();
      if (!seen.insert(entry.first.Scalar()).second) Fail(entry.first, inner, "given twice");
      visit(entry.first, entry.second, inner);
    }
  }

  const Field& FindField(const YAML::Node& key, const std::string& path, const Message& message) const {
    const google::protobuf::Descriptor& type = *message.GetDescriptor();
    const Field* field = type.FindFieldByName(key.Scalar());
    if (field == nullptr) {
      std::vector<std::string> known(type.field_count());
      for (int i = 0; i < type.field_count(); ++i) known[i] = type.field(i)->name();
      Fail(key, path, fmt::format("unknown field; the fields here are: {}", fmt::join(known, ", ")));
    }
    if (const auto* choice = field->real_containing_oneof()) {
      if (const Field* other = message.GetReflection()->GetOneofFieldDescriptor(message, choice)) {
        Fail(key, path, fmt::format("can't be given together with {}", other->name()));
      }
    }
    return *field;
  }

  void ReadField(const YAML::Node& node, const std::string& path, const Field& field, Message& message) {
    if (node.IsNull() && (field.is_repeated() || field.message_type() == nullptr)) return;
    if (field.is_map()) {
      ForEachEntry(node, path, [&](const YAML::Node& key, const YAML::Node& value, const std::string& inner) {
        Message& entry = *message.GetReflection()->AddMessage(&message, &field);
        ReadValue(key, inner, *field.message_type()->map_key(), entry);
        ReadField(value, inner, *field.message_type()->map_value(), entry);
      });
    } else if (field.is_repeated()) {
      if (!node.IsSequence()) Fail(node, path, "expected a list");
      for (size_t i = 0; i < node.size(); ++i)
        ReadValue(node[i], fmt::format("{}[{}]", path, i), field, message);
    } else {
      ReadValue(node, path, field, message);
    }
  }

  void ReadValue(const YAML::Node& node, const std::string& path, const Field& field, Message& message) {
    using R = google::protobuf::Reflection;
    if (++values_ > kMaxValues) Fail(node, path, fmt::format("the file has over {} values", kMaxValues));
    const R& reflection = *message.GetReflection();
    const auto store = [&]<typename T>(void (R::*set)(Message*, const Field*, T) const,
                                       void (R::*add)(Message*, const Field*, T) const, T value) {
      (reflection.*(field.is_repeated() ? add : set))(&message, &field, std::move(value));
    };
    switch (field.cpp_type()) {
      case Field::CPPTYPE_MESSAGE:
        return ReadMessage(node, path,
                           field.is_repeated() ? *reflection.AddMessage(&message, &field)
                                               : *reflection.MutableMessage(&message, &field));
      case Field::CPPTYPE_STRING:
        return store(&R::SetString, &R::AddString, Text(node, path));
      case Field::CPPTYPE_INT32:
        return store(&R::SetInt32, &R::AddInt32, Integer<int32_t>(node, path));
      case Field::CPPTYPE_INT64:
        return store(&R::SetInt64, &R::AddInt64, Integer<int64_t>(node, path));
      case Field::CPPTYPE_UINT32:
        return store(&R::SetUInt32, &R::AddUInt32, Integer<uint32_t>(node, path));
      case Field::CPPTYPE_UINT64:
        return store(&R::SetUInt64, &R::AddUInt64, Integer<uint64_t>(node, path));
      case Field::CPPTYPE_DOUBLE:
        return store(&R::SetDouble, &R::AddDouble, Number(node, path));
      case Field::CPPTYPE_FLOAT:
        return store(&R::SetFloat, &R::AddFloat, static_cast<float>(Number(node, path)));
      case Field::CPPTYPE_BOOL:
        return store(&R::SetBool, &R::AddBool, Boolean(node, path));
      case Field::CPPTYPE_ENUM:
        return store(&R::SetEnumValue, &R::AddEnumValue, Choice(node, path, *field.enum_type()));
    }
  }

  std::string Text(const YAML::Node& node, const std::string& path) const {
    if (!node.IsScalar()) Fail(node, path, "expected a single value");
    return node.Scalar();
  }

  template <typename T>
  T Integer(const YAML::Node& node, const std::string& path) const {
    if (T value{}; absl::SimpleAtoi(Text(node, path), &value)) return value;
    Fail(node, path,
         fmt::format("expected a whole number from {} to {}, not {:?}", std::numeric_limits<T>::min(),
                     std::numeric_limits<T>::max(), node.Scalar()));
  }

  double Number(const YAML::Node& node, const std::string& path) const {
    if (double value = 0; absl::SimpleAtod(Text(node, path), &value) && std::isfinite(value)) return value;
    Fail(node, path, fmt::format("expected a number, not {:?}", node.Scalar()));
  }

  bool Boolean(const YAML::Node& node, const std::string& path) const {
    if (bool value = false; YAML::convert<bool>::decode(node, value)) return value;
    Fail(node, path, fmt::format("expected true or false, not {:?}", node.Scalar()));
  }

  int Choice(const YAML::Node& node, const std::string& path,
             const google::protobuf::EnumDescriptor& type) const {
    if (const auto* value = type.FindValueByName(absl::AsciiStrToUpper(Text(node, path))))
      return value->number();
    std::vector<std::string> known(type.value_count());
    for (int i = 0; i < type.value_count(); ++i) known[i] = absl::AsciiStrToLower(type.value(i)->name());
    Fail(node, path, fmt::format("expected one of {}, not {:?}", fmt::join(known, ", "), node.Scalar()));
  }

  std::string file_;
  size_t values_ = 0;
};

void UseBlockStyle(YAML::Node node) {
  if (node.IsScalar() || node.size() == 0) return;
  node.SetStyle(YAML::EmitterStyle::Block);
  for (auto child : node) UseBlockStyle(node.IsMap() ? child.second : child);
}

}  // namespace

void ParseYaml(const std::string& text, const std::string& file, Message& message) {
  std::vector<YAML::Node> documents;
  try {
    documents = LoadYamlDocuments(text);
  } catch (const YAML::Exception& error) {
    throw Error("{}:{}: not valid YAML or JSON: {}", file, error.mark.line + 1, error.msg);
  }

  if (documents.size() > 1 && !documents[1].IsNull())
    throw Error("{}:{}: expected only one document", file, documents[1].Mark().line + 1);
  if (!documents.empty()) Reader(file).ReadMessage(documents.front(), "", message);
}

std::string ToYaml(const Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string json;
  const auto status = google::protobuf::util::MessageToJsonString(message, &json, options);
  if (!status.ok()) throw Error("can't write {}: {}", message.GetTypeName(), status.ToString());
  const YAML::Node node = YAML::Load(json);
  UseBlockStyle(node);
  return YAML::Dump(node) + "\n";
}

}  // namespace ripplemap
