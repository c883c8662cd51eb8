#include "mesh/sim/traffic/timers.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace ripplemesh::sim {
namespace {

using ripplemap::HoldGovernor;

// These are the stalls of tests/stack/stalls.py, with log-normal lengths. They were fitted to virtual
// machines on which 1.7 of 1,000 holds lasted over 5 ms.
constexpr double kStallsPerSecond = 6;
constexpr double kMedianStallMs = 1;
constexpr double kStallSigma = 0.9;
constexpr double kLongestStallMs = 20;

constexpr Nanos kPeriod = HoldGovernor::kPeriod * kNanosPerMicro;

}  // namespace

Timers::Timers(const TrafficOptions& options, ripplemap::HostId host)
    : physics_(options.physics),
      realism_(options.realism),
      random_(options.seed, Random::Purpose::kTimers, host) {
  injector_.longest_hold_us = kLongestHoldUs;
  while (governor_.verdict().state == HoldGovernor::State::kMeasuring) EndPeriod();
}

Nanos Timers::Release(uint32_t hold_us, Nanos late) {
  const Nanos held = hold_us * kNanosPerMicro + late + DrawStall();
  governor_.AddRequest(hold_us, held / kNanosPerMicro);
  if (IsOverrun(held / kNanosPerMicro)) {
    ++counters_.overruns;
    governor_.AddOverrun();
    FollowVerdict();
  }
  return held;
}

void Timers::AdvanceTo(Nanos now) {
  for (; period_start_ + kPeriod <= now; period_start_ += kPeriod) {
    ++counters_.periods;
    counters_.periods_at_rest += injector_.lease_until == 0 ? 1 : 0;
    EndPeriod();
  }
}

bool Timers::Affords(const TrialRule& rule) {
  return rule.yields == 0 || left_out_ == 0 || random_.Below(kTrialChanceScale) >= left_out_;
}

// A timer falls into a stall in proportion to that stall's length, and then waits for the rest of it.
Nanos Timers::DrawStall() {
  constexpr double kVariance = kStallSigma * kStallSigma;
  static const double kStalledShare = kStallsPerSecond * kMedianStallMs / 1000 * std::exp(kVariance / 2);
  if (!realism_.stalls || random_.Uniform() >= kStalledShare) return 0;
  const double length_ms = kMedianStallMs * std::exp(kVariance + kStallSigma * random_.Normal());
  return FromMilliseconds(random_.Uniform() * std::min(length_ms, kLongestStallMs));
}

void Timers::EndPeriod() {
  const Nanos usual = physics_.DrawRelease(random_);
  governor_.AddProbe(kLongestHoldUs, kLongestHoldUs + (usual + DrawStall()) / kNanosPerMicro);
  governor_.EndPeriod();
  FollowVerdict();
}

void Timers::FollowVerdict() {
  constexpr HoldGovernor::Verdict kUnlimited{.state = HoldGovernor::State::kReady, .room = kHoldLimitUs};
  const HoldGovernor::Verdict& verdict = realism_.governor ? governor_.verdict() : kUnlimited;
  injector_.lease_until =
      verdict.state == HoldGovernor::State::kReady ? std::numeric_limits<uint64_t>::max() : 0;
  injector_.room_us = static_cast<uint32_t>(verdict.room);
  left_out_ = static_cast<uint32_t>((1 - verdict.spare_share) * int{kTrialChanceScale});
}

}  // namespace ripplemesh::sim
