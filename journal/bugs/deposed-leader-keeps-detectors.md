# A deposed leader that could not reach etcd kept all the detectors

State: fixed

**Found by** an independent tester of the core (a model), on real processes. 0.3.0 has it too.

**How it showed.** The leader's machine was cut from the other two controllers and their etcd members, but not from the detectors. The others elected a leader, and no detector came to it.
Every site stayed paused for the 150 s that were watched, and `status` blamed the detectors. Nothing was lost.

**Cause.** A term ended only when etcd said so. That is safe, since the old leader's plans go stale and its head can't move, but it still answered the detectors, and a detector stays with the controller that last answered.
The fault tests had cut a leader from everything, or from nothing.

**Fix.** A leader refuses the detectors while its last renewal is older than the lease. They then try each controller. Ending the term instead was weighed: it would turn every pause of etcd into a takeover.

**Test.** `Controllers.ALeaderWithoutEtcdSendsTheDetectorsAway`.

**Cost.** While etcd has no quorum, reports wait in the detectors and not in the leader. Nothing was held or published at such a time before, either.
