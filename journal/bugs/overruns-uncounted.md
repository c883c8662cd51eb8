# A hold of over 5 ms could go uncounted

State: fixed

**Found by** an independent checker of histories (a model). Three requests were delayed by up to 8.45 ms while a CPU was stalled, and `status` counted no overrun. Whether they were held is not known.
Reading the code then showed four ways in which an overrun was missed.

**Cause.** The process counted overruns from the held packet's release event, and reported them once a second.

- A packet that followed the held one had no event, so a stall between the two was not seen.
- A packet that the line lost had none either.
- A full ring drops events.
- A count was lost if the agent stopped or was killed before a collector had it. A clean stop sent no last report.

**Fix.** The programs note when each packet enters a lane, and count a hold once if any of its packets is there for over 5 ms (`bpf/overruns.h`). Each probe also looks for one that has not come back.
The process reports a new count at once, and keeps it in `/run/ripplemap` until a collector has acknowledged a later message. The next agent adds it to its own.

**Tests.** `Overrun.IsAnythingOver5Ms`, `PacketTest.EachOverrunIsCounted`, `DelayLineTest.AnOverrunIsCountedOnceAndWithoutItsEvent`, `AHeldPacketThatNeverComesBackIsAnOverrun`, `PacketTest.AFollowerThatIsLateMakesAnOverrunThoughTheHeldPacketWasNot`, `HandoverTest.AnOverrunIsPassedOnUntilACollectorHasIt`.

**Cost.** A reading of the clock for each packet that comes back from the line. An overrun in an agent's last second can be counted twice. The kernel's state has a new layout.

**Limits.** A stall before a packet enters the line or after it is back delays it like any other packet, and is no hold. A count that no collector has is lost with a reboot.
Without `CAP_SYS_ADMIN`, so is one made after a killed agent's last tick.
