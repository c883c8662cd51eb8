#pragma once

#include <optional>
#include <string>

#include "engine/governor/hold_governor.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// Marking stops this long after the newest acknowledged message was sent. So an agent that can't hear of an
// operator's pause obeys it within 2 seconds all the same.
inline constexpr Micros kAcknowledgementLife = 1500 * kMillisecond;

// All that decides whether the injector may mark. Times are monotonic.
struct MarkingConditions {
  std::optional<Micros> acknowledged_send;  // when the newest acknowledged message was sent
  Micros plan_fresh_until = 0;
  Micros not_before = 0;
  std::string fault;  // of the plan, the interfaces or the line; empty if none
  bool spool_full = false;
  HoldGovernor::Verdict timing;
};

struct Permit {
  Micros until = 0;     // 0 if refused
  std::string why_not;  // for operators
};

Permit DecidePermit(const MarkingConditions& conditions, Micros now);

}  // namespace ripplemap
