#include "engine/analyzer/presence.h"

namespace ripplemap {

bool Presence::Review() {
  CheckStillThere();
  genuine_ = anchors_ > 0 && mass_.Significant(genuine_);
  if (!mass_.Above(2 * kCertain)) return false;
  anchors_ /= 2;
  mass_.Halve();
  return true;
}

void Presence::CheckStillThere() {
  constexpr uint32_t kSpansToVanish = 6;
  constexpr float kDecisive = 8;
  constexpr float kMostLeft = 0.2F;
  if (!genuine_) {
    recent_ = {};
    return;
  }
  const float part = recent_.anchors / anchors_;
  const float expected = mass_.sum * part;
  if (++recent_.spans < kSpansToVanish || expected <= kDecisive * mass_.error() * std::sqrt(std::abs(part)))
    return;
  vanished_ = recent_.mass < kMostLeft * expected;
  recent_ = {};
}

}  // namespace ripplemap
