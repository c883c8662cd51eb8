# A write error on one small file lost exports uncounted
State: fixed

**Found by** an independent tester of the exports (a model).

**How it showed.** Writes to `waiting.tally` failed for 10 s, and the collector was restarted cleanly. It lost 1,380 records, and counted 360.

**Cause.** Each step waited for the one before: no entry was written without the tally, and no span was sealed without its entries. So the file that counts losses caused one. Meanwhile `account` went on saving sequence numbers, which told the next run that those records had been dealt with.

**Fix.** Entries are written even if the tally isn't, and a span is sealed from memory if its entries aren't. `account` holds a copy of the tally that is no older than its sequence numbers, and a start takes the later of the two. The tester's case now loses only the 20 records that are sent while the collector is down, and counts them.

**Rejected**, without being built. Saving the sequence numbers only once the log is synced would count stored records as lost after a plain kill.

**Cost.** `account` is also rewritten when only the tally has changed, at most once in each round.

**Tests.** `Outage.ATallyThatCannotBeWrittenKeepsNoRecordOutOfTheLog`, `AStopStoresWhatTheLogCannotTake` and `WhatNeitherTheLogNorTheStoreTakesIsCountedOnce`. We saw each fail before the fix.

The log of waiting exports was [deleted after 0.5.0](../exports-are-stored-first.md), with the tests that concerned it alone.
