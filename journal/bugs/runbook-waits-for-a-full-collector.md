# The runbook waited for a full collector that could not get healthy

State: fixed

**Found by** an independent tester (a model), as a lead.

**How it showed.** Three collectors had full disks, and `retention_minutes` was lowered. The first that was restarted stayed at 503 for the 70 s that we waited. It was healthy 6 s after the second was restarted.

**Cause.** The runbook said to wait for each node's `/healthz` before restarting the next. But a site keeps records for as long as two of its machines say, and a collector is healthy only if another has room.
That rule keeps one wrong config from deleting records, so the collectors are right.

**Fix.** The runbook says to restart them all without waiting in this case.

**Test.** None is new, as no program changed. The steps were followed on real processes.

**Cost.** None.
