#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <utility>

#include "engine/budget/trial.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// Chooses the share of one instance's requests that its holders report, and from their reports finds how many
// they see. Flow records don't show that, since a pooled connection may carry any number.
class Sampling {
 public:
  // Call it for each span, with the requests that were reported and the new connections that were recorded.
  // The connections only stand in while no reports come, since they include clients that are never held.
  void Add(size_t reported, size_t connections) {
    if (unsettled_spans_ > 0) {
      --unsettled_spans_;
      return;
    }
    if (reported > 0 && !std::exchange(has_reports_, true)) {
      spans_ = 0;
      return;  // the rule came partway through this span
    }
    const double requests = static_cast<double>(reported > 0 ? reported * one_in_ : connections);
    spans_ = std::min(spans_ + 1, kSpansOfRate);
    per_s_ += (requests * kSecond / kSpanLength - per_s_) / spans_;
    const size_t wanted = std::bit_ceil(static_cast<size_t>(std::min(per_s_ / kReportsPerSecond, 1e4)));
    if (wanted <= 2 * one_in_ && 2 * wanted >= one_in_) return;
    one_in_ = wanted;
    if (has_reports_) unsettled_spans_ = kSpansToSettle;
  }

  double per_s() const { return per_s_; }
  // As in TrialRule.
  uint32_t share() const { return kTrialChanceScale / one_in_; }

 private:
  // A law takes about as many samples as its test takes holds, and at most half of the reports are holds.
  static constexpr double kReportsPerSecond = 64;
  static constexpr int kSpansOfRate = kMinute / kSpanLength;
  // An exporter's spans may be read this long after the rule that they were made under has changed.
  static constexpr int kSpansToSettle = 2 * kMinute / kSpanLength;

  double per_s_ = 0;
  size_t one_in_ = 1;
  int spans_ = 0;
  int unsettled_spans_ = 0;
  bool has_reports_ = false;
};

}  // namespace ripplemap
