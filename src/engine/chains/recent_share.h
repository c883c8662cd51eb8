#pragma once

#include <algorithm>
#include <cmath>

namespace ripplemap {

// What share of the last few hundred calls were of some kind. It errs high while there have been few.
class RecentShare {
 public:
  void Add(double part, double whole) {
    // About as many calls as it takes to get the marks for one proof.
    constexpr double kRemembered = 512;
    const double kept = std::exp(-std::max(part, whole) / kRemembered);
    part_ = part_ * kept + part;
    whole_ = whole_ * kept + whole;
  }
  double Bound() const { return (part_ + 1) / (whole_ + 1); }

 private:
  double part_ = 0;
  double whole_ = 0;
};

}  // namespace ripplemap
