# A controller's hung disk held up publishing

State: partly fixed

**Found by** a review of the documented limits (a model), and then shown on real processes.

**How it showed.** With the leader's file system frozen, a change of the catalog took 12.5 s to be published, against 0.6 s. That was one of eight changes during a freeze.

**Cause.** By reading: whoever fetched a blob from another controller first wrote its own copy, and waited for that. An agreement also waited for the own disk with no deadline, if another controller was down.

**Fix.** That copy is written in the background, and not at all while the disk is busy. Agreements and writes have deadlines. In one more run, on a crowded machine, the longest of eight changes during a freeze took 5.2 s, and those before any freeze took 7 and 8 s.

**What is left.** A read from the own disk has no deadline. If reads hang too, publishing can wait 10 s and a command 20 s. A deadline needs another thread for each read, and one short enough to help would take a slow disk for a hung one. It was not built. Nothing was done for a cluster that is short of CPU.

**Tests.** `HungDisk.*`. The first two failed before, and `KnownIssueAReadWaitsForItThoughOthersHaveTheBlob` shows what is left.
