# The proof of a shared process's late call gave a service its neighbour's call

State: fixed

**Found by** a retester of the map's claims (a model), on real processes with the default sensor. It was a regression of d5995d34, and was never released.

**How it showed.** One process serves `a` and `b`. `a` calls nobody, and keeps a lock for 6 ms. `b`'s jobs take the lock and call `db`, in step with `a`'s requests. In about 90 s the map had `a calls db`, in two scenes:
the jobs came from a queue that `b` consumes, or from one slow timer for each of 200 tenants.

**Cause.** To [prove late calls](shared-process-late-call-unproved.md), a race read every lag if the neighbours had too few inputs to keep step. The count missed a busy consumer's events, which look like prompt replies to its acknowledgements.
And it allowed for one timer, since a fast one shows as several peaks of lag. Many slow ones give a single peak.

**Fix.** The mechanism is deleted for hosts with several services, which again read only during holds, except with `connections`. A better count could have covered the queue, but no count covers timers.
It was [later deleted](neighbour-in-step-behind-a-lock.md) on a host with one service and with `connections` too.

**Tests.** `HostRacesTest.ANeighbourThatAQueueKeepsInStepIsNotTakenForTheCaller` and `ANeighboursManyTimersInStepAreNotTakenForTheCaller`. They reached 181 and 269 nats before the fix. The retester's scenes then got no false call in 180 s.

**Wrong guess.** That work can keep step only if something in the records tells it when. Its guard tests tried one timer and plain pushes, which were the cases that the count was written for.

**Cost.** A shared process's late call is unproved again. On seed 5101, due / all calls with `owners` went from 84.3 / 59.1% to 84.6 / 59.9%, which is within the noise, and the other sensors did not move.
