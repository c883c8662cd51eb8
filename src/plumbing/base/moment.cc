#include "plumbing/base/moment.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr Micros kLongestAge = 100 * (365 * kDay);

std::optional<Micros> ParseAge(std::string text) {
  text = std::string(absl::StripSuffix(text, " ago"));
  const int hours = text.ends_with('w') ? 7 * 24 : text.ends_with('d') ? 24 : 1;
  if (hours > 1) {
    if (text.find_first_not_of("0123456789.") != text.size() - 1) return std::nullopt;
    text.back() = 'h';
  }
  absl::Duration unit;
  if (!absl::ParseDuration(text, &unit)) return std::nullopt;
  const Micros age = absl::ToInt64Microseconds(unit * hours);
  return age >= 0 && age <= kLongestAge ? std::optional(age) : std::nullopt;
}

}  // namespace

Moment Moment::Parse(const std::string& text, Micros now) {
  if (uint32_t version = 0; absl::SimpleAtoi(text, &version)) return {.version = version};
  if (const std::optional<Micros> time = ParseTime(text, now)) return {.time = time};
  throw Error("{:?} is neither a version's number, nor a time such as 24h, yesterday or 2027-01-08T14:30",
              text);
}

std::optional<Micros> Moment::ParseTime(const std::string& text, Micros now) {
  const std::string word = absl::AsciiStrToLower(absl::StripAsciiWhitespace(text));
  if (word == "now") return now;
  if (word == "today") return now - now % kDay;
  if (word == "yesterday") return now - kDay;
  if (const auto age = ParseAge(word)) return now - *age;
  for (const char* format : {"%E4Y-%m-%d", "%E4Y-%m-%d %H:%M", "%E4Y-%m-%d %H:%M:%E*S", "%E4Y-%m-%d%ET%H:%M",
                             "%E4Y-%m-%d%ET%H:%M:%E*S"}) {
    for (const char* zone : {"", " %Ez", " utc"}) {
      absl::Time time;
      if (absl::ParseTime(std::string(format) + zone, word, &time, nullptr) && absl::ascii_isdigit(word[0]))
        return absl::ToUnixMicros(time);
    }
  }
  return std::nullopt;
}

}  // namespace ripplemap
