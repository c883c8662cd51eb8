# A disk error could end a collector, or leave its ledger unsaved

State: fixed

**Found by** an independent tester of the core (a model), by reading. The case was rebuilt from the finder's summary, in unit tests only.

**Cause.** A loop over a `directory_iterator` reports only the first read's failure in its error code. Later ones throw `filesystem_error`, which is no `Error`, so nothing on the upkeep's thread caught it. etcd's supervisor listed its log in the same way.
Nearby, the ledger counted as saved before the write, so a failed one was not repeated until the next change.

**Fix.** Both loops step with the error code, so the store refuses records as for any unreadable disk. Catching more in `Upkeep::Every` would have left it looking healthy. The ledger is saved again.

**Tests.** `Disk.AListingThatFailsHalfWayIsAnErrorLikeAnyOther`, `SpanLedger.ASaveThatFailsIsTriedAgain`. Both fail without the fix.

**The same mistake** was in a controller's archive and in the log of waiting exports. All four now use `ListFolder`. Tests: `FolderDisk.AListingThatFailsHalfWayIsOnlyShorter`, `WaitingLog.OutlivesAListingThatFailsHalfWay`.

**Cost.** None.
