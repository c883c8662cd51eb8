# Records of a host whose clock is behind by more than the retention expire at once

State: open

**Found by** an independent tester of versions and history (a model), by reading.

**Cause.** Records are filed and expire by their own time. They are acknowledged, and deleted within seconds. `flows query` says that their period has expired.

**Weighed, not built.** A collector can't tell them from a backlog that is older than the retention, and refusing that would block an agent's newer records for good. Keeping a minute's log for the retention after its last write
would do, but needs that time on disk, and the ledger and the restoring of copies to follow it.

**Test.** `KnownIssue.RecordsOfAHostWhoseClockIsDaysSlowAreKept`.
