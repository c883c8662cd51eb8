# One old file that every controller had lost failed every later backup

State: fixed

**Found** by reading. If a pack of tests, an old map's layer or a release was gone from all controllers and from the backup's folder, `backup` failed with "no intact copy", then and ever after.
So one old loss left all newer work without a backup. The controllers' `/healthz` stayed at 503, and `restore` answered that the cluster lacked nothing.

**Cause.** Only a restore could give up a file, and only when it replaced the cluster's map.

**Fix.** `backup` needs what a restore needs: the newest map, its state and the catalog. It goes on without any other file, if every controller answers that it has none, and says how many.
The loss is not written into the backup's head, so the next run looks again. Restoring that backup into the live cluster gives up the files that both lack, which makes the controllers healthy.

A lost release ends the chain. If the folder's earlier backup lies beyond it, a new head would cut those versions off in their last copy, so `backup` asks for a new folder.

**Rejected.** Controllers that give up a file by themselves: the 503 is how an operator learns of the loss, while a backup or an old disk may still have the file.

**Tests.** `Chain.AFileOfThePastThatEveryControllerHasLostBlocksNoBackup` loses each release and each pack in turn. Also `ABackupGivesUpNothingThatASilentControllerMayHaveOrTheNewestMapNeeds`,
`ABackupKeepsItsOwnPastWhenTheClusterHasLostTheLinkToIt` and `Recovery.ARestoreGivesUpAFileOfThePastThatNeitherTheBackupNorAControllerHas`.

**Two faults of that fix,** which an independent tester of the operator's tools (a model) found on a running cluster:

- With an old release lost, the restore was refused as soon as one version had been published since the backup, and `--replace` then dropped the newer edges. To see whether the live map descends from the backup's, it
  indexed the whole chain, and so met the lost release. It now walks back only as far as the backup's. Our unit test had lost only a map layer, and published nothing in between.
- A file that was given up stayed so, though an intact backup was restored later, and `restore` and `backup` both said that all was there. Each restore now works the list out again from what the controllers can read,
  and the index of the chain is built again when its lost end returns.

Their tests are `Recovery.ALiveClusterGivesUpAnOldReleaseAndKeepsWhatCameAfterTheBackup` and `AnIntactBackupBringsBackWhatADamagedOneGaveUp`.

**Cost.** A backup reads each release once more, from its own folder. One that lacks files exits 0, with a warning.

**Limits.** A lost release hides all earlier ones, since only it names the one before. At most 1,000 files. A lost file of the newest map still fails `backup`, until a later version does without it.
