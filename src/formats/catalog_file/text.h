// The values that every catalog format shares, as people type them. Each function throws Error.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "plumbing/base/error.h"
#include "proto/catalog.pb.h"

namespace ripplemap::catalog_file {

// Runs `step`, and puts `place` in front of any Error's message.
template <typename Step>
auto Within(std::string_view place, Step step) {
  try {
    return step();
  } catch (const Error& error) {
    throw Error("{}: {}", place, error.what());
  }
}

// UTF-8 from a file in UTF-8, Windows-1252, or UTF-16 with a byte order mark. Accents, spaces and line ends
// get one form.
std::string DecodeText(std::string_view bytes);

// What DecodeText leaves between groups of digits, where it matters only to a port.
inline constexpr const char* kNoBreak = "\u202F";
std::string WithoutNoBreaks(const std::string& text);

std::string_view Trim(std::string_view text);

// The items of "a, b", "a;b" or one on each line.
std::vector<std::string> SplitList(std::string_view text);

// A field's or a column's name in lower case, with only its letters and digits.
std::string FoldKey(std::string_view key);

bool ParseFlag(std::string_view text);
std::string ParseName(std::string_view text);
// The same for names that differ only in case.
std::string FoldCase(const std::string& name);

// An address in its canonical form, or "" for nothing or for one that stands for every address.
std::string ParseListenAddress(std::string_view text);

// The three ways to name a service's program.
inline constexpr std::array<const char*, 3> kProgramFields = {"unit", "container", "command"};
std::string ProgramField(const pb::Catalog::Service& service, const std::string& field);
// Does nothing if `text` is blank, and refuses a second value.
void SetProgramField(const std::string& field, std::string_view text, pb::Catalog::Service& service);

inline constexpr const char* kLongestRequestField = "longest_request";
// Such as "2.5s", or "" if the service has the default.
std::string LongestRequestField(const pb::Catalog::Service& service);
// Does nothing if `text` is blank, and refuses a second value.
void SetLongestRequest(std::string_view text, pb::Catalog::Service& service);

// Adds the addresses in `text` that the host doesn't have yet, in their canonical form.
void AddAddresses(std::string_view text, pb::Catalog::Host& host);

// Refuses a second value for one key.
void AddLabel(std::string_view key, std::string_view value, pb::Catalog::Service& service);

// Adds the labels in "team=pay, tier=1".
void AddLabels(std::string_view text, pb::Catalog::Service& service);

}  // namespace ripplemap::catalog_file
