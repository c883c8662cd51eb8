# A stopped service lost its edges to an instance that had been split off

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** Staging's `db` had been named `db-staging`. When production's `db` stopped, its proved edges were removed, and staging's perimeter admitted its callers.

**Cause.** A renaming was inferred from where a name had stopped running, and the hosts on which it had only stopped were ignored.

**Fix.** A name is a former one only if [every one of its rows has heirs](../recording-a-renaming.md). A name from which some were split off keeps one row of its own even when that host is retired.

**Cost.** None was found.

**Test.** `Renamed.AServiceThatStopsIsNotTakenForTheInstanceThatWasSplitOff`.
