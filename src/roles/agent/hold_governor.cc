#include "roles/agent/hold_governor.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "engine/budget/trial.h"

namespace ripplemap {

void HoldGovernor::AddProbe(Micros asked, Micros held) {
  const Micros lateness = std::max<Micros>(0, held - asked);
  current_ = Period{.worst = std::max(lateness, current_.value_or(Period{}).worst), .last = lateness};
}

void HoldGovernor::AddRequest(Micros asked, Micros held) {
  AddProbe(asked, held);
  totals_.overruns += held > kHoldLimitUs ? 1 : 0;
  totals_.longest_hold = std::max(totals_.longest_hold, held);
}

void HoldGovernor::EndPeriod() {
  silent_periods_ = current_ ? 0 : std::min(silent_periods_ + 1, kSilentPeriods);
  if (current_) periods_.push_back(*current_);
  if (periods_.size() > kWindowPeriods) periods_.pop_front();
  current_.reset();

  verdict_.bad_lateness = NthLargest(&Period::worst, kForgivenPeriods);
  verdict_.typical_lateness = NthLargest(&Period::last, periods_.size() / 2);
  const Micros room = (kHoldLimitUs - kStep - verdict_.bad_lateness) / kStep * kStep;
  verdict_.hold = std::clamp<Micros>(room, kShortestHold, kHoldMaxUs);
  if (silent_periods_ == kSilentPeriods) {
    verdict_.state = State::kLineSilent;
  } else if (periods_.size() < kWarmUpPeriods) {
    verdict_.state = State::kMeasuring;
  } else {
    verdict_.state = room < kShortestHold ? State::kTooLate : State::kReady;
  }
}

Micros HoldGovernor::NthLargest(Micros Period::*field, size_t rank) const {
  if (rank >= periods_.size()) return 0;
  std::vector<Micros> values;
  values.reserve(periods_.size());
  for (const Period& period : periods_) values.push_back(period.*field);
  std::nth_element(values.begin(), values.begin() + static_cast<ptrdiff_t>(rank), values.end(),
                   std::greater());
  return values[rank];
}

}  // namespace ripplemap
