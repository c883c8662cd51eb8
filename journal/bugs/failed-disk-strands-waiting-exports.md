# Exports that waited on a failed disk stayed unstored at a healthy peer

State: fixed

**Found by** an independent tester of the copy of waiting exports (a model).

**How it showed.** A collector's disk failed for reads too, and the collector ran on. 100 s later, none of 650 records from before the failure was in a query. A peer had their only copy, and called itself healthy.

**Cause.** A peer stored a copy only if its owner had restarted or was silent. We took a collector that calls for one that can still store what it has.

**Fix.** When the sealer sets a piece aside as unreadable, the copier draws a new run, and the peers store the copies of the old one. The new run begins where a peer's copy ends, so no entry is stored again by the next such change. No format or call has changed.

**Limits.** The fault is noticed when a piece is due. Until then the peer calls itself healthy, while the collector does not if its writes fail too. What was written but not yet copied, about 0.35 s, waits for the disk.

**Cost.** All that waits is stored early, in incomplete spans, and again by the collector if it can. A collector whose reads fail for 3 s causes that too.

**Test.** `LogCopies.APeerStoresWhatARunningCollectorCannotRead`, which failed before. On real processes, all of the 650 records were then stored.

The log of waiting exports was [deleted after 0.5.0](../exports-are-stored-first.md), with the tests that concerned it alone.
