// Figures in words. The command and the page both print these, so they can't differ.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "questions/query/call_rate.h"

namespace ripplemap::query {

// To three digits, or to a whole number.
std::string Rounded(double value);
// For an estimate, which deserves two digits at most.
std::string Rough(double value);
// "20", "3 to 20", "up to 20", "at least 3" or "?".
std::string RangeText(Interval range, std::string_view unit = "");
// The same, after the estimate if that says more: "~5, up to 20".
std::string FigureText(std::optional<double> estimate, Interval range, std::string_view unit = "");
inline constexpr char kNoCeiling[] = "no ceiling";

// Words the rest of the row. `slow_ms` is 0 unless what is named only gets slower.
void AddWords(double slow_ms, pb::BlastRadius::Hit& hit);

}  // namespace ripplemap::query
