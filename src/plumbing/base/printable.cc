#include "plumbing/base/printable.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>

namespace ripplemap {
namespace {

bool IsOdd(utf8proc_int32_t code) {
  constexpr std::array kKinds = {UTF8PROC_CATEGORY_CC, UTF8PROC_CATEGORY_ZL, UTF8PROC_CATEGORY_ZP};
  constexpr std::array kTurns = {UTF8PROC_BIDI_CLASS_LRE, UTF8PROC_BIDI_CLASS_LRO, UTF8PROC_BIDI_CLASS_RLE,
                                 UTF8PROC_BIDI_CLASS_RLO, UTF8PROC_BIDI_CLASS_LRI, UTF8PROC_BIDI_CLASS_RLI,
                                 UTF8PROC_BIDI_CLASS_FSI};
  constexpr std::array kNotInXml = {0xfffe, 0xffff};
  const utf8proc_property_t& property = *utf8proc_get_property(code);
  return std::ranges::count(kKinds, property.category) > 0 ||
         std::ranges::count(kTurns, property.bidi_class) > 0 || std::ranges::count(kNotInXml, code) > 0;
}

std::string Escape(std::string_view text, bool bytes_too) {
  std::string shown;
  while (!text.empty()) {
    utf8proc_int32_t code = 0;
    const auto length =
        utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()), std::ssize(text), &code);
    const size_t taken = length < 0 ? 1 : length;
    if (bytes_too && (length < 0 || absl::ascii_iscntrl(text[0]))) {
      shown += fmt::format("\\x{:02x}", static_cast<uint8_t>(text[0]));
    } else if (length > 1 && IsOdd(code)) {
      shown += fmt::format("\\u{:04x}", code);
    } else {
      shown += text.substr(0, taken);
    }
    text.remove_prefix(taken);
  }
  return shown;
}

}  // namespace

std::string EscapeOddLetters(std::string text) {
  if (std::ranges::all_of(text, [](char letter) { return absl::ascii_isascii(letter); })) return text;
  return Escape(text, /*bytes_too=*/false);
}

std::string Printable(std::string_view text) { return Escape(text, /*bytes_too=*/true); }

}  // namespace ripplemap
