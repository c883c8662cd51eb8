# After 410 Gone, the watch vouched for time that it had missed

State: fixed

**Found by** an independent tester of Kubernetes (a model), in the lab.

**How it showed.** 206 of 206 calls to a pod that came and went in an outage were named after the address's earlier pod, with no mark.

**Cause.** Only a leader's first list was recorded as a gap.

**Fix.** Every list is reported as one. An instance that vanished in a gap ends where the gap begins.

**Cost.** Records of a gap that had a doubted name may now have none.

**Test.** `ClusterWatch.AListAfterGoneIsReportedAsAGap` and `Leasing.AnOutageStaysInDoubtAfterANewListAndWhatVanishedEndsAtItsLastSighting`.
