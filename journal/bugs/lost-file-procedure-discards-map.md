# The cure for one lost file discarded all later versions

State: fixed

**Found by** an independent tester of the operator's tools (a model), on 0.4.0. Every controller had lost a release that was later than the backup. `restore` asked for `--replace`, and then went back to the backup's map.

**Cause.** The cluster's map counted as the later one only if its chain reached the backup's release, and the lost file cut that chain.

**Fix.** A chain that is cut short says nothing against a later head of the same lineage.

**Test.** `Recovery.AFileLostSinceTheBackupCostsNoLaterVersion`.
