# A failed write or deletion was never made up for

State: fixed

**Found by** new tests that fail each call to a disk in turn, on a controller's archive and on a collector's small files.

**How it showed.** If a new collector's first write failed and it then crashed, its empty disk no longer said that it was being refilled. If a controller failed to delete an expired file, it kept that file for ever.

**Cause.** Both failures were left for a later attempt. But the store had marked the disk as used by then, and the only release that named the file had gone.

**Fix.** A collector doesn't start until the mark is written. A file that is still there goes into the next batch of deletions.

**Cost.** A controller that restarts in between still keeps that file.

**Tests.** `SmallFiles.*`, `Retention.NothingIsLostOrLeftOverWhicheverCallsToTheDiskFail` and `Chain.TheIndexGivesAllOrNothingWhicheverCallsToTheDiskFail`. The first two failed before the fixes.
