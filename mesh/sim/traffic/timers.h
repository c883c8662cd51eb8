// A host's timers release its held packets, always a little late, and much later if a stall catches them. The
// agent's own governor watches that lateness, and decides whether the host may hold, how long, and how often.
#pragma once

#include <cstdint>

#include "engine/budget/trial.h"
#include "engine/governor/hold_governor.h"
#include "mesh/arrivals/random.h"
#include "mesh/sim/traffic/counters.h"
#include "mesh/sim/traffic/options.h"

namespace ripplemesh::sim {

class alignas(64) Timers {
 public:
  // The agent has measured its timers by the time that the simulation starts.
  Timers(const TrafficOptions& options, ripplemap::HostId host);

  // Returns how long a hold lasts whose timer is `late` even without a stall.
  Nanos Release(uint32_t hold_us, Nanos late);
  // Sends the probes and ends the governor's periods that are due by then.
  void AdvanceTo(Nanos now);
  // Draws whether the host can afford a trial that its plan has chosen.
  bool Affords(const TrialRule& rule);

  // It is always limited by the governor's latest verdict.
  Injector& injector() { return injector_; }
  const TimerCounters& counters() const { return counters_; }

 private:
  Nanos DrawStall();
  void EndPeriod();
  void FollowVerdict();

  Physics physics_;
  Realism realism_;
  Random random_;
  ripplemap::HoldGovernor governor_;
  Injector injector_{};
  uint32_t left_out_ = 0;  // of the trials of the rules that yield, in 1/65536
  Nanos period_start_ = 0;
  TimerCounters counters_;
};

}  // namespace ripplemesh::sim
