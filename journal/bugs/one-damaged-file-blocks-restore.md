# One damaged old file made a whole backup unrestorable

State: fixed

**Found** from reading, and shown by an independent tester of the operator's tools (a model): one flipped bit in version 1's catalog, and `restore`
exited 1 with the newest map intact.

**Cause.** It uploaded all of history first, and stopped at the first bad file.

**Fix.** Only the newest map, its state and the catalog must be whole. Other damaged files are given up, and `restore` says how many. A lost release
ends the chain there. The head lists them, since merely skipping them would leave every controller unhealthy for ever, and fail every later backup.

**Test.** `Chain.ADamagedFileThatOnlyThePastNeedsBlocksNoRestoreAndNoLaterBackup` damages each release and each pack of tests in turn.

**Limits.** At most 1,000 files, as the head must fit in etcd. An edge whose test was in one stays on the map, and fails `verify`.
