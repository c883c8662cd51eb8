#include "roles/agent/probes.h"

#include "plumbing/base/error.h"
#include "plumbing/base/kernel_clocks.h"

namespace ripplemap {

void SendProbe(Programs& programs) {
  const Micros last = programs.LastProbeSent();
  const Micros before = MonotonicNow();
  programs.SendProbe();
  if (const Micros sent = programs.LastProbeSent(); sent != last && (sent < before || sent > MonotonicNow()))
    throw Error("the agent's monotonic clock is not the kernel's: run it outside any time namespace");
}

void TimeTheLine(HoldGovernor& governor, HoldWatchdog& watchdog, Datapath& datapath) {
  governor.EndPeriod();
  watchdog.SetKeepAwake(governor.verdict().keep_awake);
  datapath.SetRoom(governor.verdict().room);
  datapath.SetSpareShare(governor.verdict().spare_share);
  SendProbe(datapath.programs());
}

}  // namespace ripplemap
