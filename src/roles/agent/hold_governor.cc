#include "roles/agent/hold_governor.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "engine/budget/trial.h"

namespace ripplemap {

void HoldGovernor::AddProbe(Micros asked, Micros held) {
  current_ = std::max(held - asked, current_.value_or(0));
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

  std::vector<Micros> worst(kForgivenPeriods + 1);
  std::ranges::partial_sort_copy(periods_, worst, std::greater());
  const Micros room = kHoldLimitUs - kSpare - worst.back();
  verdict_.room = std::max<Micros>(room, kShortestHoldUs);
  if (silent_periods_ == kSilentPeriods) {
    verdict_.state = State::kLineSilent;
  } else if (periods_.size() < kWarmUpPeriods) {
    verdict_.state = State::kMeasuring;
  } else {
    verdict_.state = room < kShortestHoldUs ? State::kTooLate : State::kReady;
  }
}

}  // namespace ripplemap
