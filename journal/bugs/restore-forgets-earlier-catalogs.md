# After a restore, a port's new service was seen to make the old one's calls

State: fixed: such calls are in doubt

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** A catalog gave front's port to `idle`, which never ran, and a backup followed. After the restore `idle` was seen to call front's database, and in 2 of 5 runs it was proved.

**Cause.** Detectors read at least the last 15 minutes again. A backup had no earlier catalogs, and a restore cleared their list, so the newest named all of that time.

**Fix.** [Testing no such span](restore-tests-with-an-old-catalog.md) ended the proofs. A backup now also copies the earlier catalogs, and a restore keeps whichever side's list leads to the restored catalog without a gap or a fork.

**Still open.** Where a span's catalog is lost, its calls are listed under the names of another. Leaving them out would cut true clients. Listing them with no owner would admit the whole host of every caller for a day. Neither was built.

**Tests.** `RenamedPort.KeepsItsEarlierNameThroughABackup`, `KnownIssueOfRenamedPorts.*`.

**Cost.** A backup holds up to 16 more catalogs.

**Since [the table of seen calls](../one-table-of-seen-calls.md).** The names of a span whose catalog is lost are still a guess, but its calls are listed with the doubt `NAME`, so a perimeter asks about them. `Clients.WhoseCatalogIsLostAreInDoubtAtBothEndsUntilTheyCallAgain` and `Detecting.TheCallsOfASpanWhoseCatalogIsLostAreInDoubt` test that. It was not tried on a real restore.
