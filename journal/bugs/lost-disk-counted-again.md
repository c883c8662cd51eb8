# A second lost disk counted the first one's exports again

State: fixed

**Found by** an independent tester of the new account of exports (a model), before its release. 300 records were lost once and counted twice.

**Cause.** Peers kept the last disk that had any waiting records, and only the disk that was lost next knew that those were counted.

**Fix.** Peers keep only the last disk's. That alone did not pass the tester's script, since the collector asked before its peers had seen the new disk. It now waits until they have.

**What remains.** The tester once saw a damaged `account` file count as a lost disk. That was not followed up.

**Test.** `LostExports.AreThoseOfTheLastDiskAlone`.

The log of waiting exports was [deleted after 0.5.0](../exports-are-stored-first.md), with the tests that concerned it alone.
