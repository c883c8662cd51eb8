#include "plumbing/yaml/documents.h"

#include <fmt/format.h>
#include <algorithm>
#include <array>
#include <istream>
#include <utility>

#include "plumbing/base/request_scope.h"

namespace ripplemap {
namespace {

// yaml-cpp may read far ahead before it reports anything, so an abandoned request ends between two pieces.
class CheckedText final : std::streambuf, public std::istream {
 public:
  // The stream would swallow an exception, and yaml-cpp reads only its first few bytes through that.
  explicit CheckedText(std::string_view text) : std::istream(this), rest_(text) { underflow(); }

 private:
  std::streambuf::int_type underflow() override {
    if (rest_.empty()) return EOF;
    RequestScope::Check();
    const size_t bytes = rest_.copy(piece_.data(), piece_.size());
    rest_.remove_prefix(bytes);
    setg(piece_.data(), piece_.data(), piece_.data() + bytes);
    return static_cast<unsigned char>(piece_[0]);
  }

  std::string_view rest_;
  std::array<char, 1024> piece_{};
};

}  // namespace

// At a stray comma, yaml-cpp reports empty documents for ever, and LoadAll would fill the memory with them.
void YamlReader::OnDocumentStart(const YAML::Mark& mark) {
  if (std::exchange(position_, mark.pos) == mark.pos)
    throw YAML::ParserException(mark, "unexpected character");
  named_.clear();
}

void YamlReader::OnScalar(const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor,
                          const std::string& text) {
  last_scalar_ = mark;
  Count(mark, {1, text.size()});
  Name(mark, anchor, {1, text.size()});
  OnText(mark, tag, anchor, text);
}

void YamlReader::OnNull(const YAML::Mark& mark, YAML::anchor_t anchor) {
  Count(mark, {1, 0});
  Name(mark, anchor, {1, 0});
  OnNothing(anchor);
}

void YamlReader::OnAlias(const YAML::Mark& mark, YAML::anchor_t anchor) {
  const auto found = named_.find(anchor);
  if (found == named_.end())
    throw YAML::ParserException(mark, "nested over and over, as an alias is within what it stands for");
  Count(mark, found->second);
  OnRepeat(mark, anchor);
}

void YamlReader::Begin(const YAML::Mark& mark, YAML::anchor_t anchor, bool is_mapping) {
  begun_.push_back({mark, anchor, total_});
  Count(mark, {1, 0});
  OnOpen(mark, anchor, is_mapping);
}

void YamlReader::End() {
  const Begun ended = begun_.back();
  begun_.pop_back();
  Name(ended.mark, ended.anchor, {total_.values - ended.before.values, total_.bytes - ended.before.bytes});
  OnClose();
}

void YamlReader::Count(const YAML::Mark& mark, Size size) {
  RequestScope::Check();
  const auto add = [&](size_t& total, size_t more, size_t limit, const char* unit) {
    total += more;
    if (total > limit)
      throw YAML::ParserException(mark,
                                  fmt::format("has over {} {} once its aliases are expanded", limit, unit));
  };
  add(total_.values, size.values, limit_.values, "values");
  add(total_.bytes, size.bytes, limit_.bytes, "bytes");
}

void YamlReader::Name(const YAML::Mark& mark, YAML::anchor_t anchor, Size size) {
  if (anchor == YAML::NullAnchor) return;
  Count(mark, size);
  named_[anchor] = size;
}

void YamlReader::Parse(const std::string& text) {
  CheckedText in(text);
  YAML::Parser parser(in);
  while (parser.HandleNextDocument(*this)) {
  }
}

void YamlReader::Read(const std::string& text, Size limit) {
  limit_ = limit;
  // yaml-cpp keeps all of a list that begins a line, as JSON does, before it reports the first value.
  const auto begins_value = [](char c) { return c == ',' || c == '[' || c == '{'; };
  if (std::cmp_greater(std::ranges::count_if(text, begins_value), limit.values))
    throw YAML::ParserException(YAML::Mark(), fmt::format("has over {} values", limit.values));
  // yaml-cpp lets a quote stay open if only white space follows the last line.
  try {
    Parse(text.substr(0, text.find_last_not_of(" \t\r\n") + 1));
  } catch (const YAML::ParserException& error) {
    if (error.msg != YAML::ErrorMsg::EOF_IN_SCALAR) throw;
    YamlReader again;
    again.limit_ = limit;
    again.Parse(text + "\n");
    throw YAML::ParserException(again.last_scalar_, "this quote is never closed");
  }
}

std::vector<YAML::Node> LoadYamlDocuments(const std::string& text) {
  // A node takes some hundred bytes, and a text that people write has over six for each.
  constexpr YamlReader::Size kAlways = {.values = 500'000, .bytes = 8 << 20};
  YamlReader().Read(text, {kAlways.values + text.size() / 6, kAlways.bytes + 2 * text.size()});
  CheckedText in(text);
  return YAML::LoadAll(in);
}

}  // namespace ripplemap
