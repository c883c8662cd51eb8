# After a restore, `new_since` called an old caller new

State: fixed

**Found by** an independent tester of the inputs (a model).

**How it showed.** A rule's time lay between the backup and the loss. A caller from before that time broke it.

**Cause.** The newest surviving version before a time was taken for the one that was then in force.

**Fix.** A restored version skips numbers, and says when its map was saved. A rule whose time lies between that and the restore is unchecked, and says why.

**Cost.** Such a rule needs another time. `diff` still takes the surviving version.

**Test.** `VersionAt.IsNotExactBetweenABackupAndItsRestore`, which also shows what the old lookup gives.
