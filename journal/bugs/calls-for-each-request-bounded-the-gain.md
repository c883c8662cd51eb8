# The calls for each request were taken for a bound on the gain

State: fixed

**Found by** an independent tester of the map's claims (a model).

**How it showed.** Four requests shared one query, and a true gain of 1 got an interval that ended at 0.27. A request that waited for a worker's two queries, through a broker, got 1.08 for a true 3.

**Cause.** The bound assumed that a request waits only for calls that it makes, and that waits run only from client to server.

**Fix.** A call counts for every request that is open when it ends, beyond chance. A way through other services counts for at least one call. Any other client of a service on the way may be a worker. The estimate follows the whole latencies where they clearly show more than the calls.

**What failed.** Counting all open requests needs no assumption, but made the median interval a sixth wider or more. Adding our two measures of excess, so that their noise would cancel, gave bounds below the truth for long requests.

**Cost.** Intervals are wider where services share callees, until pulses narrow them.

**Test.** `Following.TheIntervalHoldsWhenRequestsShareACall` and `CallGraph.*`.
