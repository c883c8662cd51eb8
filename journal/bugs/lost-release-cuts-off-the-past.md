# One lost release cuts off all versions and tests before it

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** Every controller loses the third of four releases, and a restore gives it up. The first version and its test can't be found, though their files are intact.

**Cause.** Only the next release named the one before it. See also [the fix that lets backups go on](lost-file-blocks-backups.md).

**Fix.** Each release names the five before it, and the chain passes over those that a restore has given up. Older releases have one link. For them the restore asks its controller's index, and keeps the answer in the head.

If no index has it, the restore searches the backup's folder or its controller's. A release that nothing names may be an unfinished one, which would give a version's number another map. But no leader builds on such a one, so the chain goes on at the last release that another names.
That must be within eight versions of the loss, and no two may have one number, or it could be of a map that was replaced. A second copy of each file on each disk would double the folder, and whatever removes a file everywhere may remove its twin.

**Cost.** About 150 bytes in each release. The lost release's own version and tests stay lost. The search reads every release, and also gives up the one just before the lost one. It finds nothing if the lost release was a restore's under 0.4.0, since only that file said from which map the restore went on.

**Spare bridges.** A backup walks the whole chain anyway, so its head now keeps the link of each release that has only one. A restore from such a backup loses only the files that are lost, however many lie in a row.
A release at the upgrade that lists all earlier ones was the other choice. It would be one more file whose loss matters, and does nothing for a backup that exists already.
That is also why the search stays: without it, a backup from before 0.6.0 with one such file lost would give up every earlier version. The search can't do better, since an unfinished release has the same bytes as the one in force.

**Tests.** `Chain.ALostReleaseCutsOffNoVersionOrTestBeforeIt`, which was the expected failure, `Recovery.TheIndexLeadsPastMoreLostReleasesThanTheLinksDo` and `Retention.ExpiryReachesPastLostReleases`. The first two fail with the fix undone. `ChainOf040.*` and `Recovery.SoDoesTheControllersFolderWithNoIndex` test the search, and `LostReleasesCostOnlyThemselves` the spare bridges.
