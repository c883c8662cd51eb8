# A collector with a slow disk seemed quick, and drew agents from the others

State: fixed

**Found by** a search for why collectors were slower at full load (a model). With every sync made to take 0.6 s, 200 agents moved 154 times in 10 s and sent their batches again. Before [heartbeats waited for disks](holds-go-on-over-hung-disks.md), none moved.

**Cause.** A collector tells agents how long its last commit took, and they leave only for one that is twice as quick. A heartbeat that waited for the disk was a commit of nothing, which took no time, and the slow probe before it was not counted.

**Fix.** The pace is that of the last sync, be it a probe's or a commit's. The same run then had no moves.

**Test.** `SlowDisk.DoesNotSeemQuickForHavingOnlyHeartbeats`.

**Cost.** None in recall, availability or format.
