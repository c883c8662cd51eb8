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

// Whether the lower end of a gain bears out most of its estimate. The calls are counted long before holds
// show whether a short delay passes them, which it doesn't at a handler that pads its answers.
inline bool IsGainShown(double estimate, double low) { return low >= estimate / 2; }
// For a gain that is not: "~1 (up to 1.3)".
std::string GuessedGainText(double estimate, Interval range);

// Words the rest of the row. `slow_ms` is 0 unless what is named only gets slower.
void AddWords(double slow_ms, pb::BlastRadius::Hit& hit);

}  // namespace ripplemap::query
