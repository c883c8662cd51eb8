# A backup said that it held everything when it did not, and deleted files that were not its own

State: fixed

**Found** by an independent tester of the operator's tools (a model), in three ways. Two overlapping backups both exited 0 and left a folder that
couldn't be restored. A second backup while the head stood still kept the first one's settings, so a restore lost a pause and an exemption. And
`catalog/estate.csv`, an operator's own file in the folder, was deleted.

**Cause.** A backup reused the code of a controller's replica, which assumes one writer, a folder of its own, and settings that change only with the
head.

**Fix.** `backup` and `restore` lock the folder, `backup` before it reads the head. Heads rank by the settings' revision too. Only files with a blob's
name are deleted, and a `head` that isn't a backup's is refused. So is a folder that holds more than the cluster, which may be the last good copy.

**Tests.** `Chain.ABackupTakesNewSettingsThoughTheHeadHasNotMovedAndNeverOlderOnes` and `ABackupLeavesOthersFilesAlone`.
`Recovery.ANewClusterGetsExactlyWhatTheLastWholeBackupHad` is a seeded property test: it sets every field of the settings by reflection, between
catalogs, versions and backups that succeed or fail. The lock has only the tester's script.

**Cost.** The second of two overlapping backups fails.
