# A file of waiting exports that could not be read was deleted
State: fixed

**Found by** a review of the design, and an independent tester of storage (models).

**How it showed.** A collector that was not allowed to read its log called 200 intact records lost, and deleted their file.

**Cause.** A failed open or `pread` passed for damage. A failed sync was tried again and then believed, though Linux may have dropped the pages. A failed save of templates was never tried again.

**Fix.** A failed read is the node's problem, and is tried every second. Nothing is deleted meanwhile, and other spans are still stored. What is not synced stays in memory, and is written again after a failure. Past 64 MiB of that, records are refused and counted.

**What we rejected.** Refusing all writes at the first failed sync, as the batch store does, would lose more: nothing is acknowledged on the strength of this log, and an exporter can't turn to another collector. The tally is still written in place, in two copies, since a rename needs room and a full disk is when it is needed most.

**Cost.** One more copy of the log's bytes, until they are synced. A file that never becomes readable makes the log grow until the operator removes it.

**Tests.** `Keeping.AFileThatCannotBeReadIsKeptAndHoldsUpNoLaterSpan`, `Log.AReadThatFailsLosesNothing`, `WhatAFailedSyncMayHaveLostIsWrittenAgain`, `ItTakesNoMoreOnceMuchCannotBeSynced`, `FilesAndATallyOfTheSecondFormatAreRead`.

The log of waiting exports was [deleted after 0.5.0](../exports-are-stored-first.md), with the tests that concerned it alone.
