# A restore that renamed a service ended its exemption

State: fixed

**Found by** an independent tester of the operator's tools (a model). The case was rebuilt from the finder's summary, on real processes.

**How it showed.** A service was renamed between two backups. After a loss the older was restored, the service was exempted, and then the newer was restored. The service had its new name and the full budget.

**Cause.** Budgets passed to heirs only if the settings had forked or were another cluster's. Otherwise the later settings were assumed to keep their catalog, but catalogs are joined by when they were applied.

**Fix.** Budgets pass on from the catalog of each side that has changes which the other lacks. Passing them on from both catalogs always would undo a `budget NAME full` that followed a rename.

**Tests.** `Recovery.AnExemptionFollowsARenameThatOnlyTheBackupKnowsOf`. `AnExemptionThatWasLiftedAfterARenameStaysLifted` guards the other side.

**Cost.** None measured.

**A lead, from reading only.** `Join` merges two forks' budgets by name, with no catalog at hand. If one fork renamed a service and the other exempted it, the heir may get the full budget. That takes old disks on the controllers, etcd and every collector that answers.
