#pragma once

#include <algorithm>
#include <cstdint>

#include "plumbing/base/time.h"

namespace ripplemap {

// Says when lag laws are fitted again, and when old counts are to be halved.
class RefitClock {
 public:
  float anchors() const { return anchors_; }

  // Both are asked once in each span that has anchors.
  bool RefitDue(float added) {
    constexpr float kGrowth = 1.3F;
    constexpr uint32_t kSpans = 2 * kMinute / kSpanLength;
    anchors_ += added;
    if (anchors_ <= kGrowth * anchors_at_fit_ && ++spans_since_fit_ < kSpans) return false;
    anchors_at_fit_ = anchors_;
    spans_since_fit_ = 0;
    return true;
  }
  bool HalvingDue() {
    constexpr uint32_t kSpans = 15 * kMinute / kSpanLength;
    constexpr float kAnchors = 20000;
    if (++spans_since_halving_ < kSpans || anchors_ <= kAnchors) return false;
    anchors_ /= 2;
    anchors_at_fit_ /= 2;
    spans_since_halving_ = 0;
    return true;
  }
  // All counts have been dropped.
  void Restart() {
    constexpr float kAnchorsToRefit = 200;
    anchors_ = 0;
    anchors_at_fit_ = std::min(anchors_at_fit_, kAnchorsToRefit);
    spans_since_fit_ = 0;
  }

 private:
  float anchors_ = 0;
  float anchors_at_fit_ = 0;
  uint32_t spans_since_fit_ = 0;
  uint32_t spans_since_halving_ = 0;
};

}  // namespace ripplemap
