# While a collector's disk hung, its exports got no copy
State: fixed

**Found by** an independent tester (a model).

**How it showed.** The disk of a collector that took exports hung, and 30 s later its machine was lost. Both peers were well, yet 596 of 994 records were gone: all since the hang began.

**Cause.** The thread that decoded also wrote the log, and the copy was made from what that write had taken. A hang had been noted as a limit in [the fix for a failed disk](failed-disk-stores-no-exports.md), but the manual promised otherwise.

**Fix.** [Flows are stored first](../exports-are-stored-first.md), by a thread that touches no disk. A peer gets each batch at the same time as the own disk. Once that has stalled for 3 s, the waiting writes fail, and their next attempt goes to two peers.
The same script then lost 0 of 998, in two runs.

**Rejected.** Sending a third copy after half a second of waiting. It would shorten the time with one copy from 4 s to under 1, but adds load whenever a disk is merely slow, and one copy on a peer already outlasts the hung machine.

**Test.** `Exporting.PastAHungDiskTwoPeersGetTheFlowsAndJudgeThemOnceTheMachineIsLost`.
