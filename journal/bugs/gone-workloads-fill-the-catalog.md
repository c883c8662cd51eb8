# Workloads that are long gone fill the catalog

State: open

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** Forty workloads come and go, a month apart, and the catalog ends with forty entries. Namespaces that are made for each pull request would fill its 48 MiB in time.

**Cause.** A service's ID is its position in the catalog, so a retired entry stays in its place.

**Fix.** None yet.

**Test.** Expected to fail: `Leasing.KnownIssueWorkloadsThatAreLongGoneStayInTheCatalog`.
