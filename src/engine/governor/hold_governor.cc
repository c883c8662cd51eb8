#include "engine/governor/hold_governor.h"

#include <algorithm>
#include <array>
#include <functional>

#include "engine/budget/trial.h"

namespace ripplemap {

void HoldGovernor::AddProbe(Micros asked, Micros held) {
  current_.worst = std::max(current_.worst, held - asked);
  ++current_.releases;
}

void HoldGovernor::AddRequest(Micros asked, Micros held) {
  AddProbe(asked, held);
  longest_hold_ = std::max(longest_hold_, held);
}

bool HoldGovernor::AddOverrun() {
  // One stall may catch several holds.
  if (rest_.passed < rest_.length) return false;
  rest_ = {.length = NextRest(), .passed = -kPeriod};  // the present period has begun
  verdict_.state = State::kResting;
  return true;
}

void HoldGovernor::EndPeriod() {
  rest_.passed += kPeriod;
  silent_periods_ = current_.releases > 0 ? 0 : std::min(silent_periods_ + 1, kSilentPeriods);
  if (current_.releases > 0) periods_.push_back(current_);
  if (periods_.size() > kWindowPeriods) periods_.pop_front();
  keep_awake_for_ = current_.worst >= kDrowsy ? kKeepAwakeFor : keep_awake_for_ - kPeriod;
  verdict_.keep_awake = keep_awake_for_ > 0;
  verdict_.spare_share = double{kFirstRest} / static_cast<double>(NextRest());
  current_ = {};

  std::array<Period, kForgivenPeriods + 1> worst;
  std::ranges::partial_sort_copy(periods_, worst, std::greater(), &Period::worst, &Period::worst);
  verdict_.room = std::max<Micros>(kHoldLimitUs - kSpare - worst.back().worst, kLeastRoom);
  if (silent_periods_ == kSilentPeriods) {
    verdict_.state = State::kLineSilent;
  } else if (rest_.passed < rest_.length) {
    verdict_.state = State::kResting;
  } else if (periods_.size() < kWarmUpPeriods) {
    verdict_.state = State::kMeasuring;
  } else {
    verdict_.state = StallsTooOften() ? State::kTooLate : State::kReady;
  }
}

bool HoldGovernor::StallsTooOften() const {
  uint64_t releases = 0;
  uint64_t stalls = 0;
  for (size_t age = 0; age < periods_.size(); ++age) {
    const Period& period = periods_[periods_.size() - 1 - age];
    releases += period.releases;
    stalls += period.worst > kHoldLimitUs - kSpare - kLeastRoom ? 1 : 0;
    if (age < kBurstPeriods && stalls > kForgivenPeriods) return true;
  }
  return stalls > kForgivenPeriods && stalls * kReleasesForEachStall >= releases;
}

Micros HoldGovernor::NextRest() const {
  const bool again = rest_.length > 0 && rest_.passed < rest_.length + kLongestRest;
  return again ? std::min(kRestGrowth * rest_.length, kLongestRest) : kFirstRest;
}

}  // namespace ripplemap
