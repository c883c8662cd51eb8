# After a restore, old records were tested under the wrong names

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After the last backup, a `catalog apply` gave front's port to billing. The controllers and etcd were lost, and the operator restored and applied the catalog again at once. The map then proved that front calls billing's database, and `verify` agreed.

**Cause.** The oldest catalog at hand was taken for the catalog of all earlier time. Detectors tested the last 10 minutes again, and gave their trials the backup's names. New trials got those names too, unless a lower budget caused a pause.

**Fix.** A span is tested only if the catalog of its own time is at hand. A recovery that finds the last catalog lost notes its time in the catalog, in a new field, and always pauses experiments. Earlier spans are still read for who called.

**Rejected.** Testing nothing until the next `catalog apply`. That would be a second kind of pause, which `status` doesn't show.

**Tests.** `Detecting.SpansWhoseCatalogIsLostAreNotTested`, `Recovery.ExperimentsPauseIfTheLastCatalogIsLost`.

**Cost.** Such a recovery needs a `resume`, and gives up 10 minutes of trials. If the collectors' disks are lost too, nothing can know that the backup's catalog is old.
