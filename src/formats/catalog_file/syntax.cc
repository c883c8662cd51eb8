#include <yaml-cpp/yaml.h>

#include <set>
#include <vector>

#include "formats/catalog_file/tree.h"
#include "plumbing/base/error.h"
#include "plumbing/base/printable.h"
#include "plumbing/yaml/documents.h"

namespace ripplemap::catalog_file {
namespace {

constexpr int kMaxDepth = 16;
constexpr size_t kMaxValues = 4'000'000;

class YamlConverter {
 public:
  Tree Convert(const YAML::Node& node, int depth) {
    if (depth > kMaxDepth) throw Error("line {}: nested over {} deep", node.Mark().line + 1, kMaxDepth);
    if (++values_ > kMaxValues) throw Error("has over {} values once its aliases are expanded", kMaxValues);
    if (node.IsScalar()) return node.Scalar();
    if (node.IsMap()) return ConvertMap(node, depth);
    if (!node.IsSequence()) return nullptr;
    Tree list = Tree::array();
    for (const YAML::Node& item : node) list.push_back(Convert(item, depth + 1));
    return list;
  }

 private:
  Tree ConvertMap(const YAML::Node& node, int depth) {
    Tree map = Tree::object();
    bool merges = false;
    for (const auto& entry : node) {
      const std::string& key = entry.first.Scalar();
      merges |= key == "<<" && entry.first.Tag() != "!";  // in quotes it is only text
      if (!map.emplace(key, Convert(entry.second, depth + 1)).second) {
        throw Error("line {}: \"{}\" is given twice", entry.first.Mark().line + 1, key);
      }
    }
    if (!merges) return map;
    const Tree defaults = map["<<"].is_array() ? map["<<"] : Tree::array({map["<<"]});
    map.erase("<<");
    for (const Tree& source : defaults) {
      if (!source.is_object()) throw Error("line {}: << needs a mapping", node.Mark().line + 1);
      for (const auto& entry : source.items()) map.emplace(entry.key(), Tree(entry.value()));
    }
    return map;
  }

  size_t values_ = 0;
};

// Only between double quotes does an escape stand for its letter.
YAML::EMITTER_MANIP StyleOf(const std::string& text) {
  return text == "<<" || EscapeOddLetters(text) != text ? YAML::DoubleQuoted : YAML::Auto;
}

void Emit(const Tree& tree, YAML::Emitter& out) {
  if (tree.is_object()) {
    out << YAML::BeginMap;
    for (const auto& entry : tree.items()) {
      out << YAML::Key << StyleOf(entry.key()) << entry.key();
      Emit(entry.value(), out << YAML::Value);
    }
    out << YAML::EndMap;
  } else if (tree.is_array()) {
    out << (tree.empty() || tree[0].is_primitive() ? YAML::Flow : YAML::Block) << YAML::BeginSeq;
    for (const Tree& item : tree) Emit(item, out);
    out << YAML::EndSeq;
  } else {
    const std::string text = tree.is_string() ? tree.get<std::string>() : tree.dump();
    out << StyleOf(text) << text;
  }
}

}  // namespace

Tree ParseYaml(const std::string& text) {
  try {
    std::vector<YAML::Node> documents;
    for (const YAML::Node& document : LoadYamlDocuments(text)) {
      if (!document.IsNull()) documents.push_back(document);
    }
    if (documents.size() != 1) throw Error("has {} YAML documents; a catalog is one", documents.size());
    return YamlConverter().Convert(documents[0], 0);
  } catch (const YAML::Exception& error) {
    throw Error("line {}, column {}: {}", error.mark.line + 1, error.mark.column + 1, error.msg);
  }
}

Tree ParseJson(const std::string& text) {
  std::vector<std::set<std::string>> keys;
  const auto check = [&keys](int depth, Tree::parse_event_t event, const Tree& value) {
    if (depth > kMaxDepth) throw Error("nested over {} deep", kMaxDepth);
    if (event == Tree::parse_event_t::object_start) keys.emplace_back();
    if (event == Tree::parse_event_t::object_end) keys.pop_back();
    if (event == Tree::parse_event_t::key && !keys.back().insert(value).second) {
      throw Error("{} is given twice in one object", value.dump());
    }
    return true;
  };
  try {
    return Tree::parse(text, check, /*allow_exceptions=*/true, /*ignore_comments=*/true);
  } catch (const Tree::exception& error) {
    const std::string_view message = error.what();
    throw Error("{}", message.substr(message.find("] ") + 2));
  }
}

std::string EmitYaml(const Tree& tree) {
  YAML::Emitter out;
  Emit(tree, out);
  return EscapeOddLetters(out.c_str()) + "\n";
}

}  // namespace ripplemap::catalog_file
