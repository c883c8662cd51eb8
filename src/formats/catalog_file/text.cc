#include "formats/catalog_file/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <iconv.h>
#include <utf8proc.h>

#include <algorithm>
#include <memory>
#include <regex>

#include "plumbing/base/address.h"

namespace ripplemap::catalog_file {
namespace {

constexpr size_t kMaxNameBytes = 253;
constexpr size_t kMaxPortBytes = 16;
constexpr uint32_t kMaxPort = 65535;
constexpr size_t kMostUtf8BytesAByte = 3;
constexpr int kRunOfAnotherScript = 3;

// One spelling for what looks the same: composed accents, plain spaces and plain line ends.
std::string Normalize(const std::string& text) {
  const std::unique_ptr<uint8_t, decltype(&free)> composed(
      utf8proc_NFC(reinterpret_cast<const uint8_t*>(text.c_str())), free);
  if (!composed) throw Error("this is not UTF-8 text");
  return absl::StrReplaceAll(
      reinterpret_cast<const char*>(composed.get()),
      {{"\r\n", "\n"}, {"\r", "\n"}, {"\u00A0", " "}, {"\u202F", " "}, {"\u200B", ""}, {"\uFEFF", ""}});
}

// Stops at the first byte that is not of the encoding, and leaves the rest in `bytes`.
std::string ToUtf8(const char* encoding, std::string_view& bytes) {
  std::string text(bytes.size() * kMostUtf8BytesAByte, '\0');
  char* in = const_cast<char*>(bytes.data());
  char* out = text.data();
  size_t in_left = bytes.size();
  size_t out_left = text.size();
  iconv_t converter = iconv_open("UTF-8", encoding);
  iconv(converter, &in, &in_left, &out, &out_left);
  iconv_close(converter);
  bytes.remove_prefix(bytes.size() - in_left);
  text.resize(text.size() - out_left);
  return text;
}

// Excel's plain "CSV" is in the system's code page. In a Western one, letters outside ASCII come singly or in
// pairs, while other scripts, which would be misread, make longer runs.
const char* EncodingOf(std::string_view bytes) {
  if (bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF")) return "UTF-16";
  const auto high = [](char byte) { return !absl::ascii_isascii(byte); };
  std::string_view rest = bytes;
  const std::string valid = ToUtf8("UTF-8", rest);
  const bool long_run = std::search_n(bytes.begin(), bytes.end(), kRunOfAnotherScript, 0,
                                      [&](char byte, int) { return high(byte); }) != bytes.end();
  return rest.empty() || std::ranges::any_of(valid, high) || long_run ? "UTF-8" : "WINDOWS-1252";
}

}  // namespace

std::string DecodeText(std::string_view bytes) {
  const std::string text = ToUtf8(EncodingOf(bytes), bytes);
  if (!bytes.empty() || text.find('\0') != std::string::npos) {
    throw Error("line {}: this is not UTF-8 text; save the file as UTF-8 (in a spreadsheet, \"CSV UTF-8\")",
                std::count(text.begin(), std::ranges::find(text, '\0'), '\n') + 1);
  }
  return Normalize(text);
}

std::string_view Trim(std::string_view text) {
  const absl::string_view trimmed = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {trimmed.data(), trimmed.size()};
}

std::vector<std::string> SplitList(std::string_view text) {
  std::vector<std::string> items;
  for (const std::string& item :
       std::vector<std::string>(absl::StrSplit(std::string(text), absl::ByAnyChar(",;\n")))) {
    if (!Trim(item).empty()) items.emplace_back(Trim(item));
  }
  return items;
}

std::string FoldKey(std::string_view key) {
  std::string folded;
  for (const char c : key) {
    if (absl::ascii_isalnum(c)) folded += absl::ascii_tolower(c);
  }
  return folded;
}

std::string ParseName(std::string_view text) {
  text = Trim(text);
  if (text.empty()) throw Error("is empty");
  if (text.size() > kMaxNameBytes) throw Error("is longer than {} bytes", kMaxNameBytes);
  if (std::ranges::any_of(text, absl::ascii_iscntrl)) throw Error("has a line break or a control character");
  return std::string(text);
}

uint32_t ParsePort(std::string_view text) {
  // Spreadsheets group thousands and add zero decimals. A port is whole, so "8.080" has one reading.
  static const std::regex kPort("'?(\\d{1,5}|\\d{1,2}(?:[,.' ]|\u2019)\\d{3})(?:[.,]00?)?(?:/tcp)?",
                                std::regex::icase);
  const std::string value(Trim(text));
  if (value.empty()) throw Error("is empty");
  std::smatch match;
  if (value.size() <= kMaxPortBytes && std::regex_match(value, match, kPort)) {
    const uint32_t port = std::stoul(FoldKey(match.str(1)));
    if (port >= 1 && port <= kMaxPort) return port;
  }
  throw Error("\"{:.40}\" is not one TCP port between 1 and {}", value, kMaxPort);
}

void AddAddresses(std::string_view text, pb::Catalog::Host& host) {
  for (const std::string& item : SplitList(text)) {
    for (const auto word : absl::StrSplit(item, ' ', absl::SkipEmpty())) {
      const absl::string_view whole_mask = absl::StrContains(word, ':') ? "/128" : "/32";
      const auto address = Address::Parse(std::string(absl::StripSuffix(word, whole_mask)));
      if (!address) throw Error("\"{:.60}\" is not an IP address", std::string(word));
      if (*address == Address() || *address == Address::FromV4(0)) {
        throw Error("{} stands for any address; give the one that clients connect to", std::string(word));
      }
      const std::string canonical = address->ToString();
      if (std::ranges::count(host.addresses(), canonical) == 0) host.add_addresses(canonical);
    }
  }
}

void AddLabel(std::string_view key, std::string_view value, pb::Catalog::Service& service) {
  const std::string name = Within("a label's key", [&] { return ParseName(key); });
  const std::string text(Trim(value));
  const std::string& kept = service.mutable_labels()->insert({name, text}).first->second;
  if (kept != text) throw Error("label \"{}\" is both \"{}\" and \"{}\"", name, kept, text);
}

void AddLabels(std::string_view text, pb::Catalog::Service& service) {
  for (const std::string& item : SplitList(text)) {
    const size_t split = item.find(item.find('=') == std::string::npos ? ':' : '=');
    AddLabel(item.substr(0, split), split == std::string::npos ? "" : item.substr(split + 1), service);
  }
}

}  // namespace ripplemap::catalog_file
