# A blast radius took its share from one path, and from counts of calls

State: fixed

**Found by** an independent tester of the clients (a model); the 0.3.0 docs admitted the second half.

**How it showed.** Every request to web waited for pg through orders. One in ten also asked pg directly, and `share` fell from 100% to 10%. Where a few requests make many calls, it was too high.

**Cause.** The share was that of the shortest path. Calls for each request, capped at 1, stood for the share of requests that call.

**Fix.** Shares combine over all proved waits, by passes that settle around rings too. They don't use `reaches` edges.
A step's share is measured, and no longer taken from its rate. A request that overlaps no other has its calls to itself, and stands for the others that take as long (`CallingShare`). The test of a wait reports it, and the map has it as `waits.share`.
It is unknown if its standard error, the requests that nothing stands for, or stray calls pass 15% of it. Each share is computed twice, with unknown steps taken by no request and by as many as their rate allows, and is `?` unless the two agree within 5%.

**Tests.** `BlastRadius.AShareCountsEveryPath`, `AFewRequestsWithManyCallsAreNotTakenForManyWithOne`, the tests of `CallingShare`, and `EngineTest.AWaitTellsHowManyRequestsCallAndNotHowManyCallsTheyMake`.

**Short connections.** A retester of the map's claims (a model) sent four quick requests on each new connection, of which one called, and `share` was about 100%. The other three had been taken for a handshake, which the records can't tell them from.
The share is now unknown if such exchanges pass 15% of the requests (`CallingShare.IsUnknownIfManyExchangesMayBeHandshakesOrRequests`). So it is also `?` for a service that has a TLS handshake for every few requests.

**Tried.** Counting the requests with no reply in their time, against as long a time before each, works on busier instances: 3 and 42% for a true 5 and 50% at 2,000 requests a second. But with one client that never rests, the time before is the previous request, and the two counts cancel.

**Cost.** The map has a new field. `share` is `?` for an instance that always has several requests in hand, and for older maps. It comes from one instance, and is renewed only when the wait is tested again.
