#include "questions/query/words.h"

#include <fmt/format.h>

namespace ripplemap::query {
namespace {

using Hit = pb::BlastRadius::Hit;

std::string BasisText(const Hit& hit) {
  if (hit.no_delay_passed()) return "no delay passed";
  const std::string basis =
      hit.basis() == "possible" ? fmt::format("possible ({})", hit.dependence()) : hit.basis();
  return hit.stale() ? basis + ", stale" : basis;
}

std::string GainText(const Hit& hit, Interval estimated) {
  if (hit.has_gain() && hit.has_gain_high())
    return fmt::format("{} ({} to {})", Rough(hit.gain()), Rough(hit.gain_low()), Rough(hit.gain_high()));
  if (hit.has_gain() && hit.gain_low() > 0)
    return fmt::format("{} (at least {})", Rough(hit.gain()), Rough(hit.gain_low()));
  if (hit.no_delay_passed()) return hit.has_gain_high() ? "at most " + Rounded(hit.gain_high()) : "";
  return RangeText(estimated, "~");
}

std::string ShareText(const Hit& hit) {
  if (hit.has_share()) return Rough(hit.share() * 100) + "%";
  const Interval share = IntervalIn(hit.share_range());
  return share == Interval{0, 1} ? "?" : RangeText(share * Interval::Exactly(100), "~", "%");
}

}  // namespace

std::string Rounded(double value) {
  return std::abs(value) >= 100 ? fmt::format("{:.0f}", value) : fmt::format("{:.3g}", value);
}

std::string Rough(double value) {
  if (value < 0.01) return value == 0 ? "0" : "<0.01";
  return value < 10 ? fmt::format("{:.2g}", value) : fmt::format("{:.0f}", value);
}

std::string RangeText(Interval range, std::string_view mark, std::string_view unit) {
  const auto text = [&](double value) { return fmt::format("{}{}", value < 0.01 ? "" : mark, Rough(value)); };
  if (const std::optional<double> point = range.point()) return fmt::format("{}{}", text(*point), unit);
  if (range.bounded()) return fmt::format("{} to {}{}", text(range.low), text(range.high), unit);
  return range.low < 0.01 ? "?" : fmt::format("at least {}{}", text(range.low), unit);
}

void AddWords(double slow_ms, Hit& hit) {
  Hit::Words& words = *hit.mutable_words();
  Interval gain = IntervalIn(hit.gain_range());
  words.set_basis(BasisText(hit));
  words.set_requests_per_s(RangeText(IntervalIn(hit.per_s_range())));
  words.set_share(ShareText(hit));
  words.set_gain(GainText(hit, gain));
  if (slow_ms == 0 || hit.no_delay_passed()) return;
  if (hit.basis() == "possible") gain.low = 0;
  words.set_slower(RangeText(gain * Interval::Exactly(slow_ms), "~", " ms"));
}

}  // namespace ripplemap::query
