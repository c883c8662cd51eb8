# Helm alone cannot remove two servers that never ran

State: open

**Found by** an independent tester of the changes to health and the chart (a model).

**How it showed.** `servers.count` went from 3 to 5, but the new servers' nodes were full. No upgrade or rollback could remove them. A refused rollback also left the release `pending-rollback`, which blocks upgrades.

**Cause.** A volume counts as holding records from when it is made. Two such servers may not leave together, and one may leave only while all others are healthy.

**Fix.** None yet. The refusal now names the way out, which is to give up the two volumes and upgrade again. Helm then leaves the failed revision's StatefulSets and Services, which must be deleted by hand. That was tried on a real cluster, but not after a refused rollback.

**What failed.** A pending pod is no proof of an empty volume, since an earlier pod may have run. Trusting it would weaken the guard against losing data. A cure needs a server to note its first start.

**Test.** `KnownIssue.TwoServersThatNeverRanCannotJustBeRemoved`, and `HooksTest.ServersThatNeverRanLeaveTogetherOnceTheyAreGivenUp` for the way out.
