#pragma once

#include <cmath>

#include "plumbing/base/time.h"

namespace ripplemap {

// A sum of samples from about the last hour of ordinary traffic.
struct FadingSum {
  static constexpr double kKept = 1 - static_cast<double>(kSpanLength) / kHour;  // from one span to the next

  double count = 0;
  double sum = 0;
  double squares = 0;

  void Add(double sample) {
    count += 1;
    sum += sample;
    squares += sample * sample;
  }
  // Call it once for each span.
  void Fade() {
    for (double* part : {&count, &sum, &squares}) *part *= kKept;
  }
  // At least the standard error of `sum`.
  double error() const { return std::sqrt(squares); }
};

}  // namespace ripplemap
