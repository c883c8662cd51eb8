# An idle standby was no instance

State: fixed

**Found by** an independent tester of 0.5.0 (a model), on real processes.

**How it showed.** Two hosts ran one unit behind a floating address. The standby's rules guarded nothing, and a stranger got in after the failover.

**Cause.** Only packets showed a process to the agent.

**Fix.** The agent sweeps the kernel's list of processes. See [Which workload has a socket](../which-workload-has-a-socket.md).

**Tests.** `SocketsTest.ServersThatHaveSentNothingAreListedOnTheHostAndInItsContainers` and `Surveying.AServerThatNobodyCallsIsReportedWithItsProtocols`.
