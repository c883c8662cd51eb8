#pragma once

#include <cmath>

namespace ripplemap {

// More than two significant digits would be noise, and make each version differ from the last.
inline double ToTwoDigits(double value, double (*round)(double)) {
  if (!(value > 1e-9)) return 0;
  const double scale = std::pow(10, 1 - std::floor(std::log10(value)));
  return round(value * scale) / scale;
}

inline double Rounded(double estimate) { return ToTwoDigits(estimate, std::round); }
inline double RoundedDown(double low) { return ToTwoDigits(low, std::floor); }
inline double RoundedUp(double high) { return ToTwoDigits(high, std::ceil); }

}  // namespace ripplemap
