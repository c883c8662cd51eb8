#pragma once

#include <cmath>

namespace ripplemap {

// An estimate to two significant digits. More would be noise, and make each version differ from the last.
inline double Rounded(double estimate) {
  if (!(estimate > 1e-9)) return 0;
  const double scale = std::pow(10, 1 - std::floor(std::log10(estimate)));
  return std::round(estimate * scale) / scale;
}

}  // namespace ripplemap
