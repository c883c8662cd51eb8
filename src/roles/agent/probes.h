// A probe is an empty packet that crosses the delay line as a held one would, and so times the host's timers.
#pragma once

#include "engine/governor/hold_governor.h"
#include "roles/agent/kernel/datapath.h"
#include "roles/agent/kernel/hold_watchdog.h"

namespace ripplemap {

// Throws Error if the probe shows that this process has another monotonic clock than the kernel. A lease
// could then outlast a killed agent, and records would have the wrong times.
void SendProbe(Programs& programs);

// Ends the governor's period, applies its verdict, and sends the next probe. Call it once in each period.
void TimeTheLine(HoldGovernor& governor, HoldWatchdog& watchdog, Datapath& datapath);

}  // namespace ripplemap
