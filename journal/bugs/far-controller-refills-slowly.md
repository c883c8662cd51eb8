# A replaced controller in another site takes minutes to refill

State: open

**Found by** an independent tester of the core (a model). With 80 ms of round trip, 400 versions in 1,270 files took 78 s, against the minute in which the cluster should recover. With no delay it took 10 s.
Nothing is lost, and the others serve. But the next controller may not be stopped until it ends, and versions are kept for ever.

**Cause.** The keeper fetches one file in each round trip.

**Weighed, not built.** Fetching in parallel would save at most two thirds, since each release names the one before it, and those must be read in turn. A real fix is a call that returns many files, which controllers of 0.3.0 don't have.

**Test.** `KnownIssue.AnEmptyDiskIsRefilledInFewerRoundTripsThanItHasVersions`.
