// From a plan to a Pulser's rules, and from what it does to a PulseLog. The agent and the simulator share it.
#pragma once

#include "engine/pulse/pulser.h"
#include "engine/pulse/slots.h"
#include "proto/plan.pb.h"

namespace ripplemap {

inline constexpr size_t kPulseSecretBytes = sizeof(PulseRule::secret);

// An order gets no odds if its secret is malformed, or its odds are more than the instance's budget allows.
PulseRules PulseRulesOf(const pb::InstancePlan& plan);

// Several instances of one service may share a log.
void LogSlot(const SlotNote& note, PulseLog& log);
// For the requests of a marked slot. It is valid until the log next changes.
PulseLog::Mark& MarkAt(uint16_t slot, PulseLog& log);

}  // namespace ripplemap
