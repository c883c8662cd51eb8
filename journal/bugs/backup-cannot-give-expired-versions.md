# A routine backup put its folder's old versions out of reach

State: fixed

**Found by** an independent tester of the operator's tools (a model), on 0.4.0. Once versions had expired in the cluster, the next backup to the same folder made them impossible to restore, though their files stayed.

**Cause.** The folder's only head was replaced by the cluster's, horizon and all.

**Fix.** The folder keeps its own horizon. If all of its versions have expired, the releases between the two are gone, so the backup is refused and the folder stays whole. A horizon can bridge only one gap in a chain, which is why it isn't spliced.

**Cost.** A folder that was not written to for a whole retention can't be used again.

**Test.** `Recovery.AFolderKeepsItsVersionsWhenTheyExpireInTheCluster`.
