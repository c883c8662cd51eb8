# A power cut just after `init` emptied its files

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** On ext4, 50 files were empty, though the cluster had served from them.

**Cause.** New files were not synced, since a large cluster has thousands.

**Fix.** One `syncfs` before `init` ends.

**Cost.** It also waits for what others have written to that file system.

**Test.** `ClusterFolder.IsSyncedOnceItsLastConfigIsWritten`. It fails with the fix undone.
