# A replaced controller in another site takes minutes to refill

State: fixed

**Found by** an independent tester of the core (a model). With 80 ms of round trip, 400 versions in 1,270 files took 78 s, against the minute in which the cluster should recover. With no delay it took 10 s.
Nothing is lost, and the others serve. But the next controller may not be stopped until it ends, and versions are kept for ever.

**Cause.** The keeper fetches one file in each round trip.

**Fix.** A new call returns up to 64 files or 4 MiB. It can also follow the chain of releases, each of which names the one before it. A controller asks for as many more releases as it has just found missing, so a short gap costs no more than it did.

**Rejected.** Fetching in parallel would save at most two thirds, since the releases must be read in turn.

**Test.** `Chain.AnEmptyDiskIsRefilledInFewerRoundTripsThanItHasVersions`.

**Cost.** One more call in the protocol. From a controller of 0.3.0, which lacks it, a refill takes twice the round trips.
