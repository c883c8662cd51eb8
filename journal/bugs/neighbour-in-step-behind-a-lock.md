# A neighbour in step, behind a shared lock, is taken for the caller

State: fixed

**Found by** an independent tester of edges (a model).

**How it showed.** Two services share a process and a lock, and get their requests together. Only the second calls a database, after it has had the lock. The map said that the first calls it, after 31 s in one run and 250 s in another.

**Cause.** A race assumes that a mark passes to another program only in a message. Here, holding the first service's request let the second take the lock at once. Its call left *early*, and so was missing from its usual lag, which the race took for a held call.

**Fix.** Every race counts only the outputs that leave while a hold lasts, all alike. Held work can't be in their way, whatever keeps step with it. It took three steps, of which the last two are below.
Unrelated work at a lock was already excluded, since then a request adds no outputs.

**Tests.** `HostRacesTest.ANeighbourInStepBehindALockIsNotTakenForTheCaller`, `ANeighbourThatKeepsStepFromLongBeforeIsNotTakenForTheCaller` and `ALocalClientThatGoesOnIsNotTakenForTheCallerButOneThatWaitsHidesNoCall`.

**Tried.**
- The first fix asked `Company` on every host. A neighbour whose input came 250 ms earlier still got the false call. A longer reach only moves the limit, and a timer needs no input at all.
- Counting early outputs in every race would mend this case, but not a lock that is kept for longer than a hold, where the call moves by exactly the hold.
- Acting only once company is significant was too slow: with the neighbour 30 ms ahead, the race had won 32 nats first.
- Assuming company until it is ruled out is safest, but busy hosts take too long to rule it out. With `requests`, due calls at 15 minutes fell to 42.8%, from 55.5%. So it is assumed only for the first 1,000 requests.
- Counting a local client as company lost the plain case of a front, a proxy on its host and a database: the proxy's call came later than a hold. Such a client is now left out of the count, and for its requests a race counts early outputs in full.

**Cost.** Due / all calls at 15 minutes, on `generate --services 120 --hosts 45 --rate 30000`:

| sensor and seed | no check | `Company` on every host, without routes | now |
| --- | --- | --- | --- |
| `owners`, 5101 | | 86.3 / 61.7% | 84.3 / 59.7% |
| `requests`, 5101 | 50.5 / 30.8% | 38.5 / 23.4% | 27.4 / 16.7% |

Services with an owner of their own lose nothing. Seed 9403, with 400 services, went from 98.1 / 86.1% to 93.6 / 83.1% in an hour with this and the loss of routes. Its services that share a process have 48% of their due calls.

## From over 64 ms before

Such work, behind a lock that the service keeps for longer than a hold, still got a false call in two places.

- **With `connections`.** Counting only during holds took due calls on seed 5102 from 34.2 to 27.4%, and real softflowd proved 1 of 3 calls in 300 s. Now only holds are read if the neighbours' connections that last over 64 ms are enough to explain a quarter of the calls, or one is a pool, whose requests `Company` could not see at any distance.
  Leaving out each race beside such a connection was tried first. But a real exporter's records can show some connection as open at all times. See [the cost](blocked-worker-gets-neighbours-call.md).
- **A program outside the catalog,** on a host with one service. `Company` now counts the inputs that could announce a request, at any time. No cost was measurable.

The tests are `HostRacesTest.WithConnectionsANeighbourInStepFromLongBeforeIsNotTakenForTheCaller`, `WithConnectionsANeighboursPoolMayHideWorkInStep`, `AnUnlistedProgramInStepFromLongBeforeIsNotTakenForTheHostsOnlyService` and `TheConnectionsOfAnUnlistedProgramCountAsItsInputs`.

## With no input that is counted

Two cases were left: with `connections`, a job that a neighbour runs over 64 ms after it has answered; and on a host with one service and no owners, an unlisted program's timer, busy queue or pool.
A timer needs no input, so no count could close them. The counts are deleted, and with them the reading of later lags.

The tests were expected to fail until then: `HostRacesTest.WithConnectionsAJobThatANeighbourLeftLongBeforeIsNotTakenForTheCaller`, `AnUnlistedProgramsSlowTimerIsNotTakenForTheHostsOnlyService` and `AnUnlistedConsumerOfAQueueIsNotTakenForTheHostsOnlyService`.
Two tests asked for a call 3 or 5 ms after the request to be proved from the same records. They now use a prompt call.

**Cost.** [A late call is never attributed](shared-process-late-call-unproved.md). By itself that took due / all calls with `connections` on seed 5102 from 27.0 / 13.6% to 24.3 / 12.3%, and left `requests` on seed 5101 as it was.
[The measurements](../measuring-0.3.1.md#what-the-last-fixes-of-false-claims-cost) have the rest.
