# Workloads that were long gone filled the catalog

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** Forty workloads came and went, a month apart, and the catalog ended with forty entries. Namespaces that are made for each pull request would fill its 48 MiB in time.

**Cause.** A service's ID is its position in the catalog, so a retired entry stayed in its place.

**Fix.** An entry notes when it was retired, and 90 days later a new workload takes its place. Each version of the map has its own catalog, so none that is kept loses a name. The mapper drops the removed edges of an ID that has changed hands. A step of the clock must not free an ID whose edges still stand, so a leader reuses none in its first 25 hours, and counts on from its start by a steady clock.

**Rejected.** Closing the gaps would renumber every stored claim, row and sum.

**Cost.** An entry with a footprint stays, since a limit may rest on it. Retired hosts still stay. Entries that 0.4.0 retired count from the upgrade.

**Test.** `Leasing.WorkloadsThatAreLongGoneMakeRoomInTheCatalog`, which was the expected failure, and `Identifying.AServiceThatGetsARetiredOnesIdGetsNothingElseOfIt`, which failed before the fix.
