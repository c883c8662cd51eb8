# A collector's small files could be torn, or read as zero

State: fixed

**Found by** a review of 0.4.0's design (a model), by reading.

**Cause.** The fence, the watermark and the ledger were overwritten in place, so a site's power cut could tear every copy at once. A failed read loaded as "none", and the next save overwrote the file. For `identity`, that also changed the marker by which logs are scanned.

**Fix.** They are replaced by rename, in the frame that `plumbing/base/durable_file.h` now has for all roles. A failed read stops the start until it succeeds. The bytes on disk are the same as before.

**What failed.** The first fix wrote a new file each time, and its author took the need for a free block for a small cost. An independent tester of the fix (a model) filled the collectors' disks: no version could be noted, so no controller could lead, and `map` failed. Now the old file becomes the spare that the next save writes and renames. A second try still failed, since the spare of a file that had been saved only once had no block yet.

**Cost.** Each small file takes its room twice, and the file system must have hard links.

**Test.** `DurableFileTest.*` and `BatchStoreTest.NothingConfirmedIsLostWhicheverCallsToTheDiskFail`.
