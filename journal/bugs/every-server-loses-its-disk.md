# Versions start again if the collectors lose their disks too

State: open

**Known** from the runbook, and repeated on real processes by an independent tester (a model). With every controller, etcd member and collector empty,
the cluster starts as new, from version 1.

**Why no node can tell.** Each starts from its folder, which `init` wrote and which it may not change, and an empty disk. That is, byte for byte, the
first day. Any rule that refuses here also refuses a new cluster.

**Weighed.** Agents remember the highest term while they run, but they may connect after the founding, or have restarted. Numbering from the clock
would end the problem, but users' programs and saved maps expect a first version of 1. An explicit command to found a cluster would break the
documented steps, in which nodes start in any order.

**What is left.** The command line keeps the highest version that it has seen, and refuses lower ones. `restore` then numbers the map above anything
that the lost cluster can have used, from the time alone.

**Test,** expected to fail: `KnownIssue.VersionsGoOnAfterEveryServerHasLostItsDisk`.
