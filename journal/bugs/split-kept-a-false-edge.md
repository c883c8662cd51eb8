# After a rule split an adopted service, the old name's false edges stayed fresh

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** `tester` called only staging's `db`. Four minutes after a rule had named that `db-staging`, `tester calls db` was still proved and not stale.

**Cause.** The mapper took no change of a leased service for a correction, since its instances come and go.

**Fix.** An instance that [gets an heir](../recording-a-renaming.md) is a correction of the service that it leaves. The hash of a stored entry covers those instances, so a restart misses none.

**Cost.** The true edges of the name are stale until they are proved again. That also happens once after the upgrade, for splits that 0.6.0 made.

**Test.** `Adopted.AndThenSplitItsEdgesAreStaleUntilTheyAreBorneOut`.
