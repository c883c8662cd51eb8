# A stopping agent keeps the kernel's lock on interfaces for half a second

State: fixed

**Found by** tracing the lock to which [three unsteady tests](../quick-checks.md) had been put down.

**How it showed.** A program on the agent's host listed the interfaces 500 times a second, as Node does for each lookup and PostgreSQL for each connection under `samenet`. At each of eight stops, one listing took 557 ms or more.

**Cause.** Samples of the agent's kernel stack put 490 ms of each stop in `tcx_uninstall`, under the deletion of the delay line. The kernel waits out an RCU grace period for each of 18 devices that has a program, and keeps the lock throughout.
Starts showed no such hold. We had planned to "delete the line's devices in one request" to spare the lock, and that one request was the cause.

**Fix.** The agent takes the programs off one by one, so the lock is free in between. It gives that 1.5 s, so that a busy lock does not hold up its stop.

| eight starts and stops, beside about 5,000 requests | longest listing in a stop, median | failed | resent |
| --- | --- | --- | --- |
| no agent | under 5 ms | 0 | 0 |
| before | 590 ms | 0 | 0 |
| after | 110 ms | 0 | 2 |

Other agents on the machine took the same lock, so even the control had one listing of 600 ms. The last run shared its three cores with three clusters, and its resends were not traced.
A repeat at a load of over 300 had no resend or failure, but listings of over 600 ms in half of its stops and most of its starts, so it shows nothing about the lock.

**Cost.** A stop takes about 0.15 s longer.

**Test.** `DelayLineTest.NoProgramIsLeftToGoWithTheDevices`, which was seen to fail without the fix.

**What remains** concerns labs. Deleting a namespace whose agent was killed still takes the line's programs off under one hold of the lock, and a lab has many. That would explain the stalls of seconds in the tests, though we did not trace one of those.
So the timed tests still run after the others, and the real stack's servers still list no interfaces: restored, they would judge their neighbours. The test above checks the agent's own part.
Filters on the lanes would need no grace period, but [`tc` can remove those](line-without-its-programs.md).
