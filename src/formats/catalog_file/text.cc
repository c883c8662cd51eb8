#include "formats/catalog_file/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#include "engine/budget/connection.h"
#include "plumbing/base/address.h"

namespace ripplemap::catalog_file {
namespace {

constexpr size_t kMaxNameBytes = 253;
constexpr int kRunOfAnotherScript = 3;

// A no-break space stays only where it groups thousands, since a plain one would part two ports.
std::string WithPlainSpaces(const std::string& text) {
  constexpr ptrdiff_t kGroup = 3;
  std::string plain;
  bool first = true;
  for (const absl::string_view part : absl::StrSplit(text, kNoBreak)) {
    const bool groups = !plain.empty() && absl::ascii_isdigit(plain.back()) &&
                        std::ranges::find_if_not(part, absl::ascii_isdigit) - part.begin() == kGroup;
    if (!std::exchange(first, false)) plain += groups ? kNoBreak : " ";
    plain.append(part.begin(), part.end());
  }
  return plain;
}

std::string ComposeAccents(const std::string& text) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) return text;
  const std::unique_ptr<uint8_t, decltype(&free)> composed(
      utf8proc_NFC(reinterpret_cast<const uint8_t*>(text.c_str())), free);
  if (!composed) throw Error("this is not UTF-8 text");
  return reinterpret_cast<const char*>(composed.get());
}

// One spelling for what looks the same: composed accents, plain spaces and plain line ends.
std::string Normalize(const std::string& text) {
  return WithPlainSpaces(absl::StrReplaceAll(
      ComposeAccents(text),
      {{"\r\n", "\n"}, {"\r", "\n"}, {"\u00A0", kNoBreak}, {"\u200B", ""}, {"\uFEFF", ""}}));
}

// An encoding reads the first character of some bytes, which are never empty. These are not left to iconv,
// which loads them from files that a container or another distribution may lack.
struct Character {
  int32_t code = 0;
  size_t bytes = 0;  // 0 if they begin with no character of the encoding
};
using Encoding = Character (*)(std::string_view);

Character Utf8(std::string_view bytes) {
  int32_t code = 0;
  const auto length =
      utf8proc_iterate(reinterpret_cast<const uint8_t*>(bytes.data()), std::ssize(bytes), &code);
  return length > 0 ? Character{code, static_cast<size_t>(length)} : Character();
}

template <size_t kHighByte>
Character Utf16(std::string_view bytes) {
  const auto unit = [&](size_t at) {
    return static_cast<uint8_t>(bytes[at + kHighByte]) << 8 | static_cast<uint8_t>(bytes[at + 1 - kHighByte]);
  };
  if (bytes.size() < 2) return {};
  if (unit(0) < 0xD800 || unit(0) > 0xDFFF) return {unit(0), 2};
  if (unit(0) >= 0xDC00 || bytes.size() < 4 || (unit(2) & 0xFC00) != 0xDC00) return {};
  return {0x10000 + ((unit(0) & 0x3FF) << 10 | (unit(2) & 0x3FF)), 4};
}

Character Windows1252(std::string_view bytes) {
  // It is Latin-1 but for the 32 bytes from 0x80. Those with a ? have no meaning.
  constexpr std::u16string_view kOwn = u"€?‚ƒ„…†‡ˆ‰Š‹Œ?Ž??‘’“”•–—˜™š›œ?žŸ";
  const size_t byte = static_cast<uint8_t>(bytes.front());
  if (byte < 0x80 || byte >= 0x80 + kOwn.size()) return {static_cast<int32_t>(byte), 1};
  return kOwn[byte - 0x80] == u'?' ? Character() : Character{kOwn[byte - 0x80], 1};
}

// Stops at the first byte that is not of the encoding, and leaves the rest in `bytes`.
std::string ToUtf8(Encoding encoding, std::string_view& bytes) {
  std::string text;
  while (!bytes.empty()) {
    const Character next = encoding(bytes);
    if (next.bytes == 0) break;
    std::array<uint8_t, 4> encoded{};
    text.append(encoded.begin(), encoded.begin() + utf8proc_encode_char(next.code, encoded.data()));
    bytes.remove_prefix(next.bytes);
  }
  return text;
}

// Excel's plain "CSV" is in the system's code page. In a Western one, letters outside ASCII come singly or in
// pairs, while other scripts, which would be misread, make longer runs.
Encoding EncodingOf(std::string_view bytes) {
  if (bytes.starts_with("\xFF\xFE")) return Utf16<1>;
  if (bytes.starts_with("\xFE\xFF")) return Utf16<0>;
  const auto high = [](char byte) { return !absl::ascii_isascii(byte); };
  std::string_view rest = bytes;
  const std::string valid = ToUtf8(Utf8, rest);
  const bool long_run = std::search_n(bytes.begin(), bytes.end(), kRunOfAnotherScript, 0,
                                      [&](char byte, int) { return high(byte); }) != bytes.end();
  return rest.empty() || std::ranges::any_of(valid, high) || long_run ? Utf8 : Windows1252;
}

// Nothing if it stands for every address.
// Inventories give an interface's address with its subnet's length. The subnet's own address is no host's.
std::optional<Address> ParseAddress(absl::string_view word) {
  const size_t slash = word.find('/');
  const auto address = Address::Parse(std::string(word.substr(0, slash)));
  const uint32_t bits = absl::StrContains(word, ':') ? 128 : 32;
  uint32_t length = bits;
  const bool has_length = slash != absl::string_view::npos;
  if (!address || (has_length && (!absl::SimpleAtoi(word.substr(slash + 1), &length) || length > bits)))
    throw Error("\"{:.60}\" is not an IP address", std::string(word));
  // Both addresses of a link between two machines are theirs.
  bool is_subnet = bits - length > 1;
  for (uint32_t bit = 0; bit < bits - length; ++bit)
    is_subnet &= (address->bytes[address->bytes.size() - 1 - bit / 8] >> bit % 8 & 1) == 0;
  if (is_subnet) throw Error("{} is a subnet; give the host's own address", std::string(word));
  return *address == Address() || *address == Address::FromV4(0) ? std::nullopt : address;
}

const google::protobuf::FieldDescriptor* ProgramDescriptor(const std::string& field) {
  return pb::Catalog::Program::descriptor()->FindFieldByName(field);
}

}  // namespace

std::string DecodeText(std::string_view bytes) {
  if (bytes.starts_with("PK\x03\x04"))
    throw Error("this is a workbook or a ZIP file; save it as \"CSV UTF-8\"");
  const Encoding encoding = EncodingOf(bytes);
  const std::string text = ToUtf8(encoding, bytes);
  const auto nul = std::ranges::find(text, '\0');
  if (!bytes.empty() || nul != text.end()) {
    throw Error("line {}: {}; save the file as UTF-8 (in a spreadsheet, \"CSV UTF-8\")",
                std::count(text.begin(), nul, '\n') + 1,
                nul == text.end() ? "this is not UTF-8 text" : "there is a NUL byte, which text can't have");
  }
  return Normalize(text);
}

std::string WithoutNoBreaks(const std::string& text) { return absl::StrReplaceAll(text, {{kNoBreak, " "}}); }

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

bool ParseFlag(std::string_view text) {
  const std::string word = FoldKey(text);
  if (word == "true" || word == "yes") return true;
  if (word == "false" || word == "no") return false;
  throw Error("must be true or false");
}

std::string ParseName(std::string_view text) {
  text = Trim(text);
  if (text.empty()) throw Error("is empty");
  if (text.size() > kMaxNameBytes) throw Error("is longer than {} bytes", kMaxNameBytes);
  if (std::ranges::any_of(text, absl::ascii_iscntrl)) throw Error("has a line break or a control character");
  return std::string(text);
}

std::string FoldCase(const std::string& name) {
  const std::unique_ptr<uint8_t, decltype(&free)> folded(
      utf8proc_NFKC_Casefold(reinterpret_cast<const uint8_t*>(name.c_str())), free);
  return folded ? reinterpret_cast<const char*>(folded.get()) : name;
}

std::string ParseListenAddress(std::string_view text) {
  const std::string word(Trim(text));
  const auto address = word.empty() ? std::nullopt : ParseAddress(word);
  return address ? address->ToString() : "";
}

std::string ProgramField(const pb::Catalog::Service& service, const std::string& field) {
  return pb::Catalog::Program::GetReflection()->GetString(service.program(), ProgramDescriptor(field));
}

void SetProgramField(const std::string& field, std::string_view text, pb::Catalog::Service& service) {
  if (Trim(text).empty()) return;
  const std::string name = ParseName(text);
  const std::string kept = ProgramField(service, field);
  if (!kept.empty() && kept != name) throw Error("is both \"{}\" and \"{}\"", kept, name);
  pb::Catalog::Program::GetReflection()->SetString(service.mutable_program(), ProgramDescriptor(field), name);
}

std::string LongestRequestField(const pb::Catalog::Service& service) {
  const uint32_t millis = service.longest_request_ms();
  return millis == 0 ? "" : absl::FormatDuration(absl::Milliseconds(millis));
}

void SetLongestRequest(std::string_view text, pb::Catalog::Service& service) {
  if (Trim(text).empty()) return;
  const std::string written = absl::StrReplaceAll(
      absl::AsciiStrToLower(WithoutNoBreaks(std::string(Trim(text)))), {{" ", ""}, {"min", "m"}});
  absl::Duration length;
  if (!absl::ParseDuration(written, &length) || length <= absl::ZeroDuration() ||
      length > absl::Milliseconds(int{kMostLongestRequestMs})) {
    throw Error("\"{:.40}\" is no time of up to an hour with its unit, such as 500ms or 2.5s", Trim(text));
  }
  const auto millis =
      static_cast<uint32_t>(absl::ToInt64Milliseconds(absl::Ceil(length, absl::Milliseconds(1))));
  if (service.longest_request_ms() != 0 && service.longest_request_ms() != millis)
    throw Error("is both {} and {}", LongestRequestField(service), Trim(text));
  service.set_longest_request_ms(millis);
}

void AddAddresses(std::string_view text, pb::Catalog::Host& host) {
  for (const std::string& item : SplitList(text)) {
    for (const auto word : absl::StrSplit(item, ' ', absl::SkipEmpty())) {
      const auto address = ParseAddress(word);
      if (!address) {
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
