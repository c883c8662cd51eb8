#include "questions/perimeter/nft_listing.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

#include "plumbing/base/error.h"
#include "plumbing/base/request_scope.h"

namespace ripplemap::perimeter::nft {
namespace {

constexpr size_t kWordsQuoted = 16;

// A line's end becomes ";". Quotes and comments are dropped.
std::vector<std::string_view> Split(std::string_view text) {
  std::vector<std::string_view> words;
  for (size_t at = 0; at < text.size();) {
    RequestScope::Check();
    const char c = text[at];
    size_t end = at + 1;
    if (c == '#') {
      end = text.find('\n', at);
    } else if (c == '"') {
      end = std::min(text.find('"', at + 1), text.size() - 1) + 1;
      const std::string_view quoted = text.substr(at + 1, end - at - 2);
      words.push_back(quoted.find_first_of("{};") == std::string_view::npos ? quoted : "text");
    } else if (std::string_view("{}(),;\n").find(c) != std::string_view::npos) {
      words.push_back(c == '\n' ? ";" : text.substr(at, 1));
    } else if (c != ' ' && c != '\t' && c != '\r') {
      end = text.find_first_of("{}(),;\n \t\r#\"", at);
      words.push_back(text.substr(at, end - at));
    }
    at = end;
  }
  return words;
}

bool Fits(std::string_view word, std::string_view pattern) {
  if (pattern == "*" || word == pattern) return true;
  const size_t sign = pattern.find('=');
  return sign != std::string_view::npos && !pattern.ends_with('=') &&
         (word == pattern.substr(0, sign) || word == pattern.substr(sign + 1));
}

ListedTable ReadTable(Words body) {
  ListedTable table;
  for (const Words statement : Parts(body, ";")) {
    Cursor in(statement);
    if (in.Take("comment")) {
      const std::string comment = in.Word();
      if (comment.starts_with(kHostComment)) table.host = Address::Parse(comment.substr(kHostComment.size()));
      continue;
    }
    const bool chain = in.Take("chain");
    in.Require(chain || in.Take("set") || in.Take("map"));
    table.items.push_back({chain, in.Word(), in.Group()});
    in.Require(in.done());
  }
  return table;
}

}  // namespace

std::vector<Words> Parts(Words words, std::string_view separator) {
  RequestScope::Check();
  std::vector<Words> parts;
  int depth = 0;
  for (size_t start = 0, i = 0; i <= words.size(); ++i) {
    if (i < words.size()) depth += (words[i] == "{") - (words[i] == "}");
    if (i < words.size() && (depth != 0 || words[i] != separator)) continue;
    if (i > start) parts.push_back(words.subspan(start, i - start));
    start = i + 1;
  }
  if (depth != 0) throw Error("a brace has no partner");
  return parts;
}

std::vector<Words> ElementsOf(Words list) {
  std::vector<Words> elements;
  for (const Words part : Parts(list, ",")) std::ranges::copy(Parts(part, ";"), std::back_inserter(elements));
  return elements;
}

bool Cursor::Take(absl::string_view phrase) {
  size_t count = 0;
  for (const absl::string_view word : absl::StrSplit(phrase, ' ')) {
    if (count == rest_.size() || !Fits(rest_[count], {word.data(), word.size()})) return false;
    ++count;
  }
  rest_ = rest_.subspan(count);
  return true;
}

std::string Cursor::Word() {
  Require(!done());
  return std::string(std::exchange(rest_, rest_.subspan(1)).front());
}

Words Cursor::Group() {
  int depth = 0;
  size_t count = 0;
  do {
    Require(count < rest_.size());
    depth += (rest_[count] == "{") - (rest_[count] == "}");
    ++count;
  } while (depth > 0);
  const Words group = std::exchange(rest_, rest_.subspan(count)).first(count);
  return count == 1 ? group : group.subspan(1, count - 2);
}

uint16_t Cursor::Port(const std::string& word) const {
  uint32_t port = 0;
  Require(absl::SimpleAtoi(word, &port) && port <= UINT16_MAX);
  return static_cast<uint16_t>(port);
}

void Cursor::Require(bool understood) const {
  if (understood) return;
  throw Error("Ripplemap can't tell what {:?} does",
              fmt::format("{}", fmt::join(all_.first(std::min(all_.size(), kWordsQuoted)), " ")));
}

Listing::Listing(std::string_view text, const Target& target) : words_(Split(text)) {
  const std::string wanted = target.TableName();
  // A script that deletes the table ends only the latest, and then only if it is for all hosts.
  bool deletable = false;
  for (const Words statement : Parts(words_, ";")) {
    Cursor in(statement);
    if (in.Take("delete table inet " + wanted) || in.Take("flush ruleset")) {
      if (std::exchange(deletable, false)) tables_.pop_back();
    } else if (in.Take("table inet " + wanted)) {
      if (in.done()) continue;
      tables_.push_back(ReadTable(in.Group()));
      deletable = !tables_.back().host;
    } else if (!in.Take("table")) {
      in.Require(std::ranges::count(statement, wanted) == 0);
    }
  }
  if (tables_.empty()) throw Error("there is no table {}; if it has another name, pass --name", wanted);
}

HostId Coverage::Add(const std::optional<Address>& host) {
  if (!host) {
    missing_.clear();
    return kNoHost;
  }
  const HostId id = catalog_.FindHost(*host);
  if (id == kNoHost) throw Error("a table is for the host at {}, which the catalog lacks", host->ToString());
  missing_.erase(id);
  return id;
}

void Coverage::Warn(std::string_view lack, pb::Perimeter& answer) const {
  if (missing_.empty()) return;
  answer.add_warnings(
      fmt::format("{} on {}{}.", lack, catalog_.host(*missing_.begin()).name(),
                  missing_.size() == 1 ? "" : ", nor on " + query::Count(missing_.size() - 1, "other host")));
}

}  // namespace ripplemap::perimeter::nft
