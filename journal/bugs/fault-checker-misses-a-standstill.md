# The fault checker passed a cluster that stood still during one machine's fault

State: fixed

**Found by** an independent tester of the servers (a model), whose [unreachable leader](unreachable-leader-keeps-leading.md) and [stalled etcd](lost-large-packets-stop-etcd.md) it had not caught.

**Cause.** It had neither fault, aimed nothing at a leader, and judged recovery only after a fault had ended.

**Fix.** The drills `unreachable-leader` and `stalled-etcd` strike whoever leads, for 80 s. A minute of one machine's fault with no publication is a breach, and so is one with no status in which all sites run. The first drill caught a build whose leader never resigns, and the second caught 0.4.0.

**What failed.** Publications alone would not do, since an unreachable leader still published within 3 s. A build of today whose supervisors only read was not caught in two runs, because its etcd recovered within 15 s. We don't know why.

**Cost.** The drills take minutes, so CI doesn't run them.

**Test.** `VerdictTest.FindsAMinuteInWhichOneMachinesFaultStopsPublishingOrTheSites`.
