# A worker that blocks on a held message gets its neighbour's call

State: fixed

**Found by** an independent tester of the map's claims (a model), on real processes.

**How it showed.** One blocking worker serves two listed ports. It waits for the second message on a connection to `status`, while a request to `orders` queues. The map said that `status` calls `db`, though only `orders` does.
It took under a minute, or 108 s with stock gunicorn. It needs clients in step. 0.3.0 has it too.

**Cause.** A race assumed that held work can't be in an output's way. A worker that blocks on the held message is in the way for exactly the hold. The neighbour's request came before the held one, so it was no door.
The race of the replies had the same mistake, which we showed only in a unit test: a worker that blocks on its reply holds up the answer to a neighbour's queued request.

**Fix.** An answer frees a worker, so it is a door. On a host with several services a request's race ends at its own answer, and a reply's race at a neighbour's answer.
That also ends a false call of [a polling loop](timer-woken-by-a-reply.md) which answers before it runs its jobs.

**Tests.** `HostRacesTest.ACallThatWaitsForTheWorkerOfAHeldRequestIsNotTakenForItsOwn`, `AnAnswerThatWaitsForTheWorkerOfAHeldReplyProvesNothing` and `DoorsTest.TheAnswerMayFreeAWorkerForANeighbour`.
`DoorsTest.TheAnswerCanComeBackToTheCallersCaller` now runs on a host with one service, since with two the race ends sooner.

**Weighed.** Leaving out each race during which a neighbour has an unanswered request would prove nothing beside a busy neighbour, and would miss a job that is left after an answer.

**Cost.** A call that a service makes only after its answer is no longer attributed to it on such a host. Due / all calls, and waits, at 15 minutes on `generate --services 120 --hosts 45 --rate 30000 --seed 5101`:

| sensor | before | after |
| --- | --- | --- |
| `owners` | 84.6 / 59.3%, 14.3% | 84.6 / 59.3%, 13.6% |
| `requests` | 26.8 / 16.3%, 9.6% | 25.4 / 15.5%, 8.1% |

**With `connections`** the plain rule took due calls from 35.0 to 30.4% on seed 5102 with `--pooling 0`, and one run with real softflowd from about 120 s to 213 s. It also missed a neighbour whose client is slower to close.
So there the race ends 1 ms before a neighbour's connection does, but only until ordinary traffic shows that the neighbours' answers don't follow these replies. A neighbour's open pool always ends it.
The tests are `HostRacesTest.WithConnectionsAnAnswerThatWaitsForTheWorkerOfAHeldReplyProvesNothing` and `WithConnectionsABlockedWorkersAnswerMayBeSeenLast`.
Together with [the fix for locks](neighbour-in-step-behind-a-lock.md), due / all calls on that seed went from 35.0 / 17.5% to 29.3 / 14.7%.
No run with real softflowd passed on the overloaded machine, nor did one of the build before these fixes (1 of 3 calls). Its records showed 25 to 40 local connections as open through each span, and so no race was won.

## A worker that is freed with no answer

An independent tester of the clients (a model) showed two more false calls with the default sensor, each in under a minute. In one, the held message is a QUIT, which gets no answer. In the other, stock gunicorn's `orders` calls `db` after its answer, while a request to `status` queues.
Both times the fix above had assumed that an answer shows when the worker is free.

- A request that gets no answer, or only a goodbye, wins no race if a neighbour has had a request in the last second (`HostRacesTest.ACallThatWaitsForTheWorkerOfAnUnansweredMessageIsNotTakenForItsOwn`).
- If the calls clearly follow the neighbours' answers (`LeftoverWork`), held replies prove no call until held requests have moved those calls too (`ACallThatANeighbourMakesAfterItsAnswerIsNotTakenForTheNextRequests`).

That took due / all calls with `requests` on seed 5101 from 26.1 / 15.9% to 23.4 / 14.3%, and left `owners` as it was. Neither tester's case now gets its false call. In the QUIT case the true call is not proved either, probably since it follows a neighbour's answer too.

## A timer's call

One case was left, from reading: a job that blocks the shared worker on a call, and that follows no neighbour's answer. The service's answers do wait for that reply, but the call is not its own.
We then showed it on real processes with the default sensor, with a timer that keeps a lock during its call.

**Fix.** Held replies no longer prove an attributed call, only its wait. That deletes `LeftoverWork`, and the whole race of replies with `connections`, with the rules for it above.

**Test.** `HostRacesTest.ACallOfATimerThatBlocksTheWorkerIsNotTakenForTheServices`. The tests that asked replies to prove a call now ask them not to.

**Tried.** Keeping the replies' proof if held requests move the calls too. It costs far less: 74% of the due calls of `shared-traps.json` against 64%. But a timer in step, behind a lock that the service takes twice, passes both tests, as the second half of the test shows.

**Cost.** A call late in a request is not attributed, even if the answer follows its reply at once. In the first tester's scene that is the true call. See [the measurements](../measuring-0.3.1.md#what-the-last-fixes-of-false-claims-cost).
