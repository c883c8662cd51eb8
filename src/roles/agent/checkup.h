// Finds out what an agent could do on this host. It has no rules of its own: it starts the agent's parts in
// an empty network namespace, and reports what they say. So it touches none of the host's traffic, and may
// run beside an agent.
#pragma once

#include <string>
#include <vector>

#include "engine/governor/hold_governor.h"
#include "plumbing/base/time.h"

namespace ripplemap {

struct Finding {
  enum class Verdict { kYes, kLimited, kNo };

  std::string ability;
  Verdict verdict = Verdict::kNo;
  std::string detail;
  std::string remedy;  // empty if there is nothing to change
};

// Recording comes first, and alone if it fails. The timers are watched for `timing`. The calling thread stays
// in the new namespace. Throws Error if it may not make one.
std::vector<Finding> CheckHost(Micros timing);

// `longest` is the longest hold that the kernel's ticks allow.
Finding JudgeTimers(const HoldGovernor::Verdict& timing, Micros longest);

}  // namespace ripplemap
