# Controllers whose disks filled together stayed healthy

State: fixed

**Found by** an independent tester of the operator's tools (a model), on 0.4.0. With all three disks full, nothing was published, and all three answered 200.

**Cause.** A controller noticed its full disk only when it had a newer head to keep, and no head moved.

**Fix.** The disk's own wrapper reports a failed write until one succeeds.

**Test.** `WatchedDisk.AFullDiskIsAProblemUntilAWriteSucceeds`.
