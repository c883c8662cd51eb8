// A rate, a share or a gain, as far as it is known. Its arithmetic carries what isn't.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

namespace ripplemap {

// Never negative. By default, nothing else is known.
struct Interval {
  static constexpr double kEndless = std::numeric_limits<double>::infinity();
  static constexpr double kNarrow = 1.35;

  double low = 0;
  double high = kEndless;

  static constexpr Interval Exactly(double value) { return {value, value}; }
  // The rate of random arrivals, nineteen times in twenty.
  static Interval OfCount(double count, double seconds) {
    const double scatter = 2 * std::sqrt(count);
    return {std::max(count - scatter, 0.0) / seconds, (count + scatter + 3) / seconds};
  }

  bool bounded() const { return high < kEndless; }
  // Whether its middle is good to about 15%.
  bool narrow() const { return high <= kNarrow * low; }
  // The one figure that may stand for it.
  std::optional<double> point() const { return narrow() ? std::optional((low + high) / 2) : std::nullopt; }
  // For a narrow one: the figure nearest to `guess` that is no further from either end than a middle may be.
  double NearestTo(double guess) const {
    constexpr double kMiddle = (1 + kNarrow) / 2;
    return std::clamp(std::min(std::max(guess, high * kMiddle / kNarrow), low * kMiddle), low,
                      std::max(low, high));
  }

  friend Interval operator+(Interval a, Interval b) { return {a.low + b.low, a.high + b.high}; }
  Interval& operator+=(Interval more) { return *this = *this + more; }
  friend Interval operator*(Interval a, Interval b) {
    return {a.low * b.low, a.high == 0 || b.high == 0 ? 0 : a.high * b.high};
  }
  friend Interval operator/(Interval a, Interval b) {
    return {b.high > 0 ? a.low / b.high : 0, b.low > 0 ? a.high / b.low : kEndless};
  }
  friend Interval Min(Interval a, Interval b) { return {std::min(a.low, b.low), std::min(a.high, b.high)}; }
  friend Interval Max(Interval a, Interval b) { return {std::max(a.low, b.low), std::max(a.high, b.high)}; }
  friend bool operator==(const Interval&, const Interval&) = default;
};

}  // namespace ripplemap
