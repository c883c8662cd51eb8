# Adding controllers to a cluster of one, in `init`'s order, never ended

State: fixed

**Found by** an independent tester of the operator's tools (a model). The runbook says to restart the listed nodes in order, waiting for each one's `/healthz`. The old controller came first, and waited for ever for a second copy, with nobody leading.

**Cause.** `init` listed controllers by name, though a controller with the new config needs one of the others.

**Fix.** A new or moved controller is listed after etcd's members, and before the other nodes.

**Tests.** `ClusterFolder.ListsANewControllerBeforeTheOneThatNeedsItForASecondCopy`, and the tester's script.

**Cost.** None. After an `init` that failed half way, the next one no longer knows which controllers are new, and lists them by name.

**Two at once.** A tester (a model) then added two controllers, and the first waited for the second. That was worked out from the finder's summary, and not run again. A second copy must be in another site, which may have only the other newcomer, so the 503 is true.
The runbook was wrong, and now says to start all new controllers before waiting.
