#pragma once

#include <optional>
#include <string>

#include "plumbing/base/time.h"

namespace ripplemap {

// A point in the map's history, as operators write one.
struct Moment {
  // Reads a version's number, an age such as "24h" or "7d", "now", "today", "yesterday", or a date with or
  // without a time. Times are in UTC unless they have an offset. Throws Error.
  static Moment Parse(const std::string& text, Micros now);
  // The same without versions. Nothing if it is no time.
  static std::optional<Micros> ParseTime(const std::string& text, Micros now);

  uint32_t version = 0;
  std::optional<Micros> time;  // in its place
};

}  // namespace ripplemap
