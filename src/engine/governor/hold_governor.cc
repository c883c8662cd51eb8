#include "engine/governor/hold_governor.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>

#include "engine/budget/trial.h"

namespace ripplemap {

void HoldGovernor::AddProbe(Micros asked, Micros held) {
  current_.worst = std::max(current_.worst, held - asked);
  ++current_.releases;
}

void HoldGovernor::AddRequest(Micros asked, Micros held) {
  AddProbe(asked, held);
  ++current_.holds;
  longest_hold_ = std::max(longest_hold_, held);
}

bool HoldGovernor::AddOverrun() {
  // One stall may catch several holds.
  if (rest_.passed < rest_.length) return false;
  const bool again = rest_.length > 0 && rest_.passed < rest_.length + kLongestRest;
  rest_ = {.length = again ? std::min(kRestGrowth * rest_.length, kLongestRest) : kFirstRest,
           .passed = -kPeriod};  // the present one has begun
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
  Pace();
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

void HoldGovernor::Pace() {
  constexpr double kKept = 1 - double{kPeriod} / kMemoryOfLateness;
  releases_ = kKept * releases_ + static_cast<double>(current_.releases);
  late_ = kKept * late_ + (current_.worst > kLate ? 1 : 0);
  // One stall says little of the next.
  const double risk = kOverrunsForEachLate * std::max(late_ - 1, 0.0) / std::max(releases_, 1.0);
  const double allowed = risk > 0 ? kOverrunsAnHour * kPeriod / kHour / risk : 0;
  holds_ahead_ = std::max(holds_ahead_ + static_cast<double>(current_.holds) - allowed, 0.0);
  if (risk == 0) holds_ahead_ *= kKept;
  const auto share_beyond = [overruns = risk * holds_ahead_](double free, double least) {
    return std::clamp(std::exp2((free - overruns) / kOverrunsToHalve), least, 1.0);
  };
  verdict_.spare_share = share_beyond(kOverrunsAtOnce, kLeastSpareShare);
  verdict_.share = share_beyond(kOverrunsOfTheRest, kLeastShare);
}

}  // namespace ripplemap
