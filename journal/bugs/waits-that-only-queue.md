# An answer that only queues is taken to wait

State: fixed

**Found by** an independent tester of edges (a model), on real processes, and earlier by attempts to fool the simulator.

**How it showed.** Three cases, all with a false `waits`:
- A Node.js service sends an event and never waits for it. The receipt's callback takes 1 ms of the event loop, just before a timer that sends the answer. False after 86 and 117 s, and on a busy host even with an empty callback.
- A background call is retried after 1 ms, and the retry takes the one worker that the request's own callee needs. False after 756 s.
- A job in step with the requests makes half of the calls to a callee, and then gets ahead of the request in a queue. The check that "most calls are made for requests" was a drift and no bound: four lucky marks passed it.

**Cause.** A hold showed that the answer *moves*, and contention moves it too. The prompt test rewarded an answer that came just after the hold, which is where contention puts it. The late test asked whose
call it was, which doesn't matter: a request's own callback can be in its way.

**Fix.** One argument replaces those checks: a reply that is late by more than the answer's lag can't be in the answer's way.
- `HoldWindow` counts the answers that leave while the hold lasts, all alike, and bets only on fewer. An answer that overtakes the reply stays in the count.
- For longer lags no hold is long enough, so no wait is proved.
- Races in shared owners follow the same rule. The test of "made for requests" is deleted.

**Tests.** `Analyzing.AnAnswerBehindTheRepliesWorkOnAnEventLoopIsNoWait` and `AnAnswerThatQueuesBehindRepliesAndSharesTheirStallsIsNoWait`, `HostRacesTest.AnAnswerBehindTheRepliesWorkIsNoWait`, and four simulated hours of `meshes/lockstep-traps.json`.

**Cost.** On `generate --services 120 --hosts 45 --rate 30000 --seed 5101`, `waits` fell from 24.3 to 22.3% at 15 minutes and from 38.3 to 34.0% at an hour. Calls were unchanged (73.4 and 74.0%). Scenes whose callees never vary lose most:
`long-traps.json` went from 93 to 74%. Those figures were with the slow replies, below. Deleting them took `waits` at 15 minutes from 16.6 to 13.2%, after [the fix for woken timers](timer-woken-by-a-reply.md). The floors for `waits` in the engine's tests were lowered both times.

**Tried or weighed.**
- The first fix kept late waits if most of the callee's own slow replies were followed by an answer, which won back two thirds of them. But slow replies are observed, and not chosen by a coin. If the answer queues behind the reply's work, and is slow whenever the callee is,
  the records are those of a true wait under every hold that is allowed. So that proof is deleted.
- A passive veto alone ("an answer once left before the reply") is not enough. With a steady callee and a callback longer than any hold, the records are exactly those of a true wait. The evidence has to be positive.
- Checking that the owner has one call in flight rules out remote queues, but not an event loop.
