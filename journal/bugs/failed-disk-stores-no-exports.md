# A collector whose disk has failed stores no exports

State: fixed

**Found by** an independent tester who checked a record of requests (a model), as a lead.

**How it showed.** A collector's whole disk gave errors for 35 s. None of its exports was stored meanwhile, though its peers were well.

**Cause.** One of a batch's two copies is always the collector's own. An agent turns to another collector when it is refused, but an exporter can't.

The log also kept all that it could not write, even once that was stored, so after 64 MiB it would have taken no more.

**Fix.** While its disk is failed or full, a collector stores its exports on two peers, which must be on different machines. Its log drops from memory what no waiting piece needs.

**Limits.** With only one peer's machine there is no place for two copies, so they wait. Records that are on the disk and can't be read are [stored from a peer's copy](failed-disk-strands-waiting-exports.md). A disk that hung [still stopped the copy](hung-disk-stops-exports.md).

**Tests.** `OneFailure.ExportsAreStoredPastAFailedDiskButNeverInOneCopy`, which was the expected failure, and `Log.WhatIsStoredWhileTheDiskFailsFreesItsMemory`. On real processes, with EIO for each of the collector's writes and syncs, all of 200 records were stored.
