# One lost release cuts off all versions and tests before it

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** Every controller loses the third of four releases, and a restore gives it up. The first version and its test can't be found, though their files are intact.

**Cause.** Only the next release named the one before it. See also [the fix that lets backups go on](lost-file-blocks-backups.md).

**Fix.** Each release names the five before it, and the chain passes over those that a restore has given up. Older releases have one link. For them the restore asks its controller's index, and keeps the answer in the head.

We weighed searching the folder for a release that nothing names. An unfinished one that was never in force looks the same, and would give a version's number another map. A second copy of each file on each disk would double the folder, and whatever removes a file everywhere may remove its twin.

**Cost.** About 150 bytes in each release. The lost release's own version and tests stay lost. A release of 0.4.0 still cuts the chain if no index has it, as in a restore from a damaged backup onto empty disks.

**Tests.** `Chain.ALostReleaseCutsOffNoVersionOrTestBeforeIt`, which was the expected failure, `Recovery.TheIndexLeadsPastMoreLostReleasesThanTheLinksDo` and `Retention.ExpiryReachesPastLostReleases`. The first two fail with the fix undone.
