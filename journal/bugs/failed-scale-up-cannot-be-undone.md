# Helm alone cannot remove two servers that never ran

State: fixed

**Found by** an independent tester of the changes to health and the chart (a model).

**How it showed.** `servers.count` went from 3 to 5, but the new servers' nodes were full. No upgrade or rollback could remove them. A refused rollback also left the release `pending-rollback`, which blocks upgrades.

**Cause.** A volume counts as holding records from when it is made. Two such servers may not leave together, and one may leave only while all others are healthy.

**What failed.** A pending pod is no proof of an empty volume, since an earlier pod may have run. Asking the collectors which disks they rely on was considered and not built: two new servers that were cut off from the rest could have both copies of a record, and the others would not know.

**Fix.** Kubernetes already records a first start. A StatefulSet makes a claim and its first pod together, so a pending pod that is within 2 s of its claim's age has had no forerunner.
The volume must also have had no earlier claim: either the class made it after this one, or the hook made it and has offered it to no other. Such a server leaves at once, with its volume.
The evidence used to be destroyed by the roll itself, which replaced even the pending pods. [It now leaves up-to-date pods alone](every-upgrade-restarted-every-server.md). The roll also deletes the StatefulSets and Services that Helm leaves from a failed revision.

**Cost.** If someone has deleted the pending pods, nothing tells any more, and the refusal names the way out as before.

**Tests.** `ServersThatNeverRanLeaveTogether`, which was the expected failure, and `PendingServersThatMayHaveRunLeaveOnlyOnceTheyAreGivenUp`.
