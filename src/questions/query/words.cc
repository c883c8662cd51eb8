#include "questions/query/words.h"

#include <fmt/format.h>

namespace ripplemap::query {
namespace {

using Hit = pb::BlastRadius::Hit;

std::string BasisText(const Hit& hit) {
  if (hit.no_delay_passed()) return "no delay passed";
  const bool only_declared = hit.dependence() == "declared" && !hit.optional();
  const std::string basis = only_declared ? hit.basis() + ", declared" : hit.basis();
  return basis + (hit.optional() ? ", declared optional" : "") + (hit.stale() ? ", stale" : "");
}

// A bound is rounded away from what it holds.
std::string RoughBound(double value, bool upper) {
  if (value < 0.01) return upper && value > 0 ? "0.01" : "0";
  const double unit = std::min(std::pow(10, std::floor(std::log10(value)) - 1), 1.0);
  constexpr double kNoise = 1e-6;
  return Rough(unit * (upper ? std::ceil(value / unit - kNoise) : std::floor(value / unit + kNoise)));
}

std::optional<double> If(bool known, double value) { return known ? std::optional(value) : std::nullopt; }

std::string GainText(const Hit& hit) {
  if (hit.has_gain() && !IsGainShown(hit.gain(), hit.gain_low()))
    return GuessedGainText(hit.gain(),
                           {hit.gain_low(), hit.has_gain_high() ? hit.gain_high() : Interval::kEndless});
  if (hit.has_gain() && hit.has_gain_high())
    return fmt::format("{} ({} to {})", Rough(hit.gain()), Rough(hit.gain_low()), Rough(hit.gain_high()));
  if (hit.has_gain() && hit.gain_low() > 0)
    return fmt::format("{} (at least {})", Rough(hit.gain()), Rough(hit.gain_low()));
  if (hit.no_delay_passed()) return hit.has_gain_high() ? "at most " + Rounded(hit.gain_high()) : "";
  return FigureText(If(hit.has_estimated_gain(), hit.estimated_gain()), IntervalIn(hit.gain_range()));
}

std::string MeasuredText(double measured, Interval range, std::string_view unit = "") {
  const std::string figure = fmt::format("{}{}", Rough(measured), unit);
  return Interval{measured, range.high}.narrow()
             ? figure
             : fmt::format("{}, {}", figure, RangeText({0, range.high}, unit));
}

std::string ShareText(const Hit& hit) {
  const Interval share = IntervalIn(hit.share_range());
  if (hit.has_share()) return MeasuredText(hit.share() * 100, share * Interval::Exactly(100), "%");
  if (share == Interval{0, 1} && !hit.has_estimated_share()) return "?";
  return FigureText(If(hit.has_estimated_share(), hit.estimated_share() * 100),
                    share * Interval::Exactly(100), "%");
}

}  // namespace

std::string Rounded(double value) {
  return std::abs(value) >= 100 ? fmt::format("{:.0f}", value) : fmt::format("{:.3g}", value);
}

std::string Rough(double value) {
  if (value < 0.01) return value == 0 ? "0" : "<0.01";
  return value < 10 ? fmt::format("{:.2g}", value) : fmt::format("{:.0f}", value);
}

std::string RangeText(Interval range, std::string_view unit) {
  if (const std::optional<double> point = range.point()) return fmt::format("{}{}", Rough(*point), unit);
  const std::string low = RoughBound(range.low, /*upper=*/false);
  if (!range.bounded()) return low == "0" ? "?" : fmt::format("at least {}{}", low, unit);
  return fmt::format("{} to {}{}", low == "0" ? "up" : low, RoughBound(range.high, /*upper=*/true), unit);
}

std::string FigureText(std::optional<double> estimate, Interval range, std::string_view unit) {
  const std::string bounds = RangeText(range, unit);
  const bool adds_little = Interval{range.low == 0 ? estimate.value_or(0) : range.low, range.high}.narrow() ||
                           (range.low > 0 && estimate <= range.low);
  if (!estimate || adds_little) return bounds;
  return fmt::format("{}{}{}, {}", *estimate < 0.01 ? "" : "~", Rough(*estimate), unit,
                     bounds == "?" ? kNoCeiling : bounds);
}

std::string GuessedGainText(double estimate, Interval range) {
  const std::string bounds = RangeText(range);
  return fmt::format("{}{} ({})", estimate < 0.01 ? "" : "~", Rough(estimate),
                     bounds == "?" ? kNoCeiling : bounds);
}

void AddWords(double slow_ms, Hit& hit) {
  Hit::Words& words = *hit.mutable_words();
  words.set_basis(BasisText(hit));
  words.set_requests_per_s(
      hit.has_requests_per_s()
          ? MeasuredText(hit.requests_per_s(), IntervalIn(hit.per_s_range()))
          : FigureText(If(hit.has_estimated_per_s(), hit.estimated_per_s()), IntervalIn(hit.per_s_range())));
  words.set_share(ShareText(hit));
  words.set_gain(GainText(hit));
  if (slow_ms == 0 || hit.no_delay_passed()) return;
  words.set_slower(FigureText(If(hit.has_slower_ms(), hit.slower_ms()),
                              IntervalIn(hit.gain_range()) * Interval::Exactly(slow_ms), " ms"));
}

}  // namespace ripplemap::query
