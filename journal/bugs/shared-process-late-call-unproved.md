# A shared process's call is not proved if work comes before and after it

State: fixed

**Found by** an independent tester of the map's claims (a model), on real processes.

**How it showed.** One process has a service port and an admin port, both listed. Each request works for 2 ms, makes its call, works for 2 ms and answers. The call was not proved in 240 s. Before 25680e0, a run of 25 s proved it.
No false claim is made. From reading the code, more time can't help, and an upgraded map drops such an edge as `unconfirmed` after six hours.

**Cause.** It is the price of [the fix for a neighbour in step](neighbour-in-step-behind-a-lock.md). On a host with several services, a race reads only the first millisecond after its input.

**Fix.** Work can keep step with requests only if something tells it when they come. `Company` counts all that could: requests to neighbours, pushed messages, replies that take over 64 ms, untimed traffic, and 4 ticks a second for a timer.
If those are fewer than a quarter of the bursts of requests that a call follows, the race of the requests reads every lag again. A faster timer gives several peaks of lag, and fails the check that a request adds outputs.

**Tests.** `HostRacesTest.ASharedProcessesCallIsProvedWithWorkBeforeAndAfterIt`, with `ANeighboursTimerInStepWithRegularRequestsIsNotTakenForTheCaller` and `ANeighbourThatPushesKeepInStepIsNotTakenForTheCaller` as guards. The tester's case is proved in 44 s.

**Wrong guess.** The counts first had only an hour's memory, so a neighbour that fell in step went unnoticed for minutes. A second count now covers the last few spans (`ANeighbourThatFallsInStepAfterAQuietHourIsNotTakenForTheCaller`).

**Weighed.** Reading every lag while no neighbour has had a request for some seconds would fail the tester's case, whose admin port gets one a second.

**Cost and limits.** It assumes that one input doesn't announce many separate requests, and that there is one slow timer at most. A service with under 16 requests a second, or with a neighbour a quarter as busy, still has only its prompt calls proved.
On seed 5101, all calls at 15 minutes went from 59.3 to 59.7% with `owners`, and from 15.5 to 15.9% with `requests`, which is within the noise.
