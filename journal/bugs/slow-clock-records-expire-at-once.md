# Records of a host whose clock is behind by more than the retention expired at once

State: fixed

**Found by** an independent tester of versions and history (a model), by reading. With a real agent whose clock was two days slow, none of 50 acknowledged calls could be queried 25 s later.

**Cause.** Records are filed and expire by their own time, so these were deleted within seconds. So was a backlog older than the retention, and so were exports that waited for longer than a very short one.

**Fix.** A batch that comes with under an hour to live earns its minute a reprieve, which both collectors sync before they acknowledge. It lasts the whole retention if the minute expired over an hour ago, and otherwise an hour.
With a retention under two hours, half of it stands for the hour. A copy that is made again carries the end of the reprieve. If it counted as an arrival, two collectors would keep each other's copies alive for ever.
Agents need no change. A query skips the gap between such records and the rest, which can be decades.

**Rejected.** Refusing: a 0.3.0 agent would send the same batch for ever, and its newer records would wait behind it. The whole retention for every late batch: a minute's log has the whole site's records,
so one host that is 23 hours slow would double every collector's logs, and a full disk stops the site.

**Tests.** `Restoring.RecordsOfAHostWhoseClockIsYearsSlowAreKeptFromTheirArrival`, `BatchStoreTest.AReprieveOutlastsAPowerCutAndThenLeavesNoFile`, `Reprieve.*`.
Two tests of the retention in durability_test.cc relied on the bug for their old records. They now store younger ones and move the clocks on.

**Cost.** An empty file and a sync of the folder for each such minute, and at most an hour more of the site's logs. The ledger doesn't count these records, so a query says that some of their period have expired, and can't tell if both copies are lost.
