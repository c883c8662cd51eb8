# With no detector, an exempt service's threads were followed for 90 s into a pause

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** With the only detector dead, the agent took 20,561 thread events later than 30 s after `pause` and `budget shop exempt`.

**Cause.** Only a detector took the orders to follow threads out of a plan. The leader's own cut cleared the rules for holds, and left those.

**Fix.** Each order names its owner's services. The leader sets its window to 0 in a pause or for an exempt service, and the agent then also ends a window that is open. Neither depends on a coin of that span.

**Cost.** The leader parses the orders of each paused or exempt host. Until the detectors are upgraded, their orders name no service, so only a pause cuts them at once.

**Test.** `Plans.APauseOrAnExemptionStopsTheFollowingOfThreadsWithNoDetector`.
