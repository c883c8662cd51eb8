# A stalled CPU stretched holds beyond 5 ms

State: closed: nothing can end a hold while no CPU runs

The promise says so. A stall after the release is now counted too, and a host rests after each overrun: see [one assumption](../one-assumption.md). Tests: `DelayLineTest.AStallAfterTheReleaseMakesAnOverrun`, `AHoldWhoseTimersAreBothLateIsCountedAndEndsWithTheHostsNextPacket`, `HoldGovernorTest.AnOverrunRests*`.

**Found by** our own runs: 33 of 22,349 holds in the fault checks, and 621 of 1,277,056 on 1,000 virtual machines. The longest was 42 ms.

**Cause.** A hold ends by its queue's timer, which is pinned to the CPU that made the hold. We had called these stalls of the machine. To check that, real-time threads on four CPUs of a crowded virtual machine
slept 0.5 ms at a time for five minutes. They woke over 2.25 ms late 302 times, and once 82 ms late. In 264 of those no other of the four was stalled, and in only 3 were all four.

**Fix.** While any hold waits for its timer, each packet that the programs see, on any CPU, checks whether one is 0.5 ms overdue. If so, it ends that hold by overfilling the lane, as an unpaid follower does.
This needs no process, so it works with the agent frozen. Probes were not rescued at first, but [now are](../keeping-a-cpu-awake.md).

On a quiet host no packet comes in time. So each hold also wakes a thread of the agent's, which moves off the hold's CPU, sleeps until the hold is overdue, and runs the same check (`HoldWatchdog`). A BPF timer can't send a packet.
No release depends on that thread.

**Tests.** `DelayLineTest.AnyOtherPacketEndsAnOverdueHold` and `TheWatchdogEndsAnOverdueHoldOnAQuietHost` set a lane's timer to 10 s. We didn't measure how many real overruns this prevents.

**Cost.** One read of a global for each packet, a reading of the clock during a hold, and two wake-ups for each hold.

**Still open.** A hold overruns if nothing runs that could end it: all CPUs stall, or its own does while the agent is stalled too, or the stall comes while the packet is being released. No program can act then. The governor, `status` and the metrics count these.
`KnownIssue.AHoldWhoseTimersAreBothLateWaitsForTheHostsNextPacket` shows it.
An outside check saw one hold of 2.75 ms take 6.9 ms, uncounted, while only its own CPU stalled. The stall probably came after the release, where the agent no longer sees the packet. That was not proved.
