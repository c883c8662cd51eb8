#include <absl/container/flat_hash_set.h>
#include <yaml-cpp/yaml.h>

#include <map>
#include <optional>
#include <vector>

#include "formats/catalog_file/tree.h"
#include "plumbing/base/error.h"
#include "plumbing/base/printable.h"
#include "plumbing/yaml/documents.h"

namespace ripplemap::catalog_file {
namespace {

constexpr size_t kMaxDepth = 16;
constexpr YamlReader::Size kMaxSize = {.values = 4'000'000, .bytes = 96 << 20};

// Makes a tree from a parser's events. In a mapping, keys and values come in turn.
class TreeBuilder {
 public:
  bool wants_key() const { return open_.back().tree.is_object() && !open_.back().key; }
  size_t depth() const { return open_.size() - 1; }
  Tree& documents() { return open_.front().tree; }

  void Open(Tree empty) {
    if (depth() > kMaxDepth) throw Error("nested over {} deep", kMaxDepth);
    open_.push_back({.tree = std::move(empty)});
  }

  Tree Close() {
    Tree whole = std::move(open_.back().tree);
    open_.pop_back();
    return whole;
  }

  // Returns whether it is new in its mapping.
  bool AddKey(const std::string& key) {
    return open_.back().keys.insert(open_.back().key.emplace(key)).second;
  }

  void Add(Tree value) {
    Level& level = open_.back();
    if (!level.key) return level.tree.push_back(std::move(value));
    // The mapping's own emplace would compare the key with every other.
    level.tree.get_ref<Tree::object_t&>().emplace_back(*level.key, std::move(value));
    level.key.reset();
  }

 private:
  struct Level {
    Tree tree = Tree::array();
    std::optional<std::string> key;
    absl::flat_hash_set<std::string> keys;
  };

  std::vector<Level> open_{1};
};

class YamlEvents : public YamlReader {
 public:
  Tree& documents() { return builder_.documents(); }
  int line() const { return mark_.line + 1; }

 private:
  struct Collection {
    YAML::anchor_t anchor = YAML::NullAnchor;
    std::optional<YAML::Mark> merge;
  };

  void OnText(const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor,
              const std::string& text) override {
    mark_ = mark;
    if (builder_.wants_key() && text == "<<" && tag != "!") open_.back().merge = mark;  // not in quotes
    Add(text, anchor);
  }
  void OnNothing(YAML::anchor_t anchor) override {
    if (!open_.empty()) Add(nullptr, anchor);
  }
  void OnRepeat(const YAML::Mark& mark, YAML::anchor_t anchor) override {
    mark_ = mark;
    CheckDepth(anchors_[anchor], builder_.depth());
    Add(anchors_[anchor], YAML::NullAnchor);
  }

  void OnOpen(const YAML::Mark& mark, YAML::anchor_t anchor, bool is_mapping) override {
    mark_ = mark;
    builder_.Open(is_mapping ? Tree::object() : Tree::array());
    open_.push_back({anchor});
  }

  void OnClose() override {
    const Collection closed = open_.back();
    open_.pop_back();
    Tree tree = builder_.Close();
    if (closed.merge) {
      mark_ = *closed.merge;
      const Tree defaults = tree["<<"].is_array() ? tree["<<"] : Tree::array({tree["<<"]});
      tree.erase("<<");
      absl::flat_hash_set<std::string> keys;
      for (const auto& entry : tree.items()) keys.insert(entry.key());
      for (const Tree& source : defaults) {
        if (!source.is_object()) throw Error("<< needs a mapping");
        for (const auto& entry : source.items()) {
          if (keys.insert(entry.key()).second)
            tree.get_ref<Tree::object_t&>().emplace_back(entry.key(), entry.value());
        }
      }
    }
    Add(std::move(tree), closed.anchor);
  }

  static void CheckDepth(const Tree& tree, size_t depth) {
    if (depth > kMaxDepth) throw Error("nested over {} deep", kMaxDepth);
    if (!tree.is_structured()) return;
    for (const Tree& item : tree) CheckDepth(item, depth + 1);
  }

  void Add(Tree value, YAML::anchor_t anchor) {
    CheckDepth(nullptr, builder_.depth());
    if (anchor != YAML::NullAnchor) anchors_[anchor] = value;
    if (!builder_.wants_key()) return builder_.Add(std::move(value));
    const std::string key = value.is_string() ? value.get<std::string>() : "";
    if (!builder_.AddKey(key)) throw Error("\"{}\" is given twice", key);
  }

  TreeBuilder builder_;
  std::vector<Collection> open_;
  std::map<YAML::anchor_t, Tree> anchors_;
  YAML::Mark mark_;
};

// The library's own hook for checking a text scans a list again after each of its items.
class JsonEvents : public Tree::json_sax_t {
 public:
  Tree& documents() { return builder_.documents(); }

  bool null() override { return Add(nullptr); }
  bool boolean(bool value) override { return Add(value); }
  bool number_integer(number_integer_t value) override { return Add(value); }
  bool number_unsigned(number_unsigned_t value) override { return Add(value); }
  bool number_float(number_float_t value, const std::string& /*text*/) override { return Add(value); }
  bool string(std::string& value) override { return Add(value); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool start_object(size_t /*size*/) override { return Open(Tree::object()); }
  bool start_array(size_t /*size*/) override { return Open(Tree::array()); }
  bool end_object() override { return Add(builder_.Close()); }
  bool end_array() override { return Add(builder_.Close()); }
  bool key(std::string& key) override {
    if (!builder_.AddKey(key)) throw Error("{} is given twice in one object", Tree(key).dump());
    return true;
  }
  bool parse_error(size_t /*position*/, const std::string& /*token*/, const Tree::exception& error) override {
    const std::string_view message = error.what();
    throw Error("{}", message.substr(message.find("] ") + 2));
  }

 private:
  bool Open(Tree empty) {
    builder_.Open(std::move(empty));
    return true;
  }
  bool Add(Tree value) {
    builder_.Add(std::move(value));
    return true;
  }

  TreeBuilder builder_;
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
  YamlEvents events;
  try {
    events.Read(text, kMaxSize);
  } catch (const YAML::Exception& error) {
    throw Error("line {}, column {}: {}", error.mark.line + 1, error.mark.column + 1, error.msg);
  } catch (const Error& error) {
    throw Error("line {}: {}", events.line(), error.what());
  }
  if (events.documents().size() != 1)
    throw Error("has {} YAML documents; a catalog is one", events.documents().size());
  return std::move(events.documents()[0]);
}

Tree ParseJson(const std::string& text) {
  JsonEvents events;
  Tree::sax_parse(text, &events, Tree::input_format_t::json, /*strict=*/true, /*ignore_comments=*/true);
  return std::move(events.documents()[0]);
}

std::string EmitYaml(const Tree& tree) {
  YAML::Emitter out;
  Emit(tree, out);
  return EscapeOddLetters(out.c_str()) + "\n";
}

}  // namespace ripplemap::catalog_file
