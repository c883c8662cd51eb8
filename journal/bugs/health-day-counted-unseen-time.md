# The day's health was divided by the wrong time

State: fixed

**Found by** an independent tester who checked a record of requests (a model), and by an independent tester of the core (a model).

**How it showed.** A steady 50 a second had a day of 15 after its agent had been down. After an outage of the controllers, a steady 10 had a day of 18.

**Cause.** Every edge's counts were divided by the time for which the shard had run, whichever hosts had reported, and for whatever time.

**Fix.** Each edge keeps its own covered time, by its hosts' reports. Counts wait until every host has reported again, and are dropped if one falls silent. The saved format is now 2, and a block of format 1 gives its one time to each edge.

**What failed.** We weighed adding up each host's own mean, but that doubles a service that moves. Beginning an edge's time at its first call makes a nightly job look busy, so a new edge takes its host's time. The map's `Rate` has neither spans nor latencies, so the two don't share a type.

**Cost.** Each edge keeps its hosts and one more set of counts, and each round visits every edge. That was not measured.

**Test.** `HealthBookTest.TheDayLeavesOutTheTimeInWhichAHostWasSilent` and `HealthBookTest.OpensTheFirstFormat`.
