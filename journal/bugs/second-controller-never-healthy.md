# Adding controllers to a cluster of one, in `init`'s order, never ended

State: fixed

**Found by** an independent tester of the operator's tools (a model). The runbook says to restart the listed nodes in order, waiting for each one's `/healthz`. The old controller came first, and waited for ever for a second copy, with nobody leading.

**Cause.** `init` listed controllers by name, though a controller with the new config needs one of the others.

**Fix.** A new or moved controller is listed after etcd's members, and before the other nodes.

**Tests.** `ClusterFolder.ListsANewControllerBeforeTheOneThatNeedsItForASecondCopy`, and the tester's script.

**Cost.** None. After an `init` that failed half way, the next one no longer knows which controllers are new, and lists them by name.
