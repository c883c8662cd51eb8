# After a restore, an exempt service was held under its older name

State: fixed

**Found by** an independent tester of the operator's tools (a model). A service was renamed and exempted after the last backup. Controllers and etcd were lost, and the backup was restored.
`status` showed the exemption, and the service got 14 holds in the next minute.

**Cause.** The collectors keep the newest settings but not the catalog. Budgets go by name, and the backup's catalog had another name for that port.

**Fix.** If the last catalog is lost and any budget is lowered, the restore pauses experiments and says so. Pausing only when a budget names an unknown service would miss one that had moved to another port.

**Test.** `Recovery.ExperimentsPauseIfTheLastCatalogIsLost`.

**Cost.** The operator must `resume` after applying the catalog.
