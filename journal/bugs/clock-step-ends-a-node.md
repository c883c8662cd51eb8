# A node exits when its clock is set back by over 2 seconds

State: open

**Found by** the trials on real machines, in which nodes whose clock had gone back never connected again. Exiting, to be restarted by systemd, is the remedy from then.

**Cause.** Debian 12's gRPC sleeps through Abseil 20220623, which turns every timeout into a time of day and waits for that. After a step back, gRPC's timer threads oversleep by the size of the step,
so deadlines and reconnections stop.

**What was considered.** None of these was built.

| option | why not |
| --- | --- |
| Wake the timer threads | gRPC has two, and no public call wakes either. A new timer wakes one only if it is the earliest, and the overdue one is earlier |
| Replace Abseil's wait, which is a weak symbol | It means writing its per-thread semaphore again, against one version's private layout, under every lock in gRPC |
| A newer gRPC of our own build | It would lose Debian's security updates |

Nothing is lost, since every role survives a crash. A packaged agent holds nothing for a minute afterwards.

**Test.** `KnownIssueDeathTest.ANodeOutlivesAStepBackOfItsClock`.
