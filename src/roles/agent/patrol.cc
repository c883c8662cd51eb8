#include "roles/agent/patrol.h"

namespace ripplemap {

void Patrol::Follow() {
  if (!under_way_.valid()) under_way_ = std::async(std::launch::async, round_, false);
}

void Patrol::Check(SpanId now) {
  if (under_way_.valid()) return;
  checking_before_ = now;
  under_way_ = std::async(std::launch::async, round_, true);
}

std::optional<Patrol::Findings> Patrol::Take(Micros wait) {
  if (!under_way_.valid() ||
      under_way_.wait_for(std::chrono::microseconds(wait)) != std::future_status::ready)
    return std::nullopt;
  checked_before_ = checking_before_;
  return under_way_.get();
}

}  // namespace ripplemap
