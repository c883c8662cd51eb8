# An answer whose timer a reply wakes is taken to wait

State: partly fixed

**Found by** an independent tester of the map's claims (a model), on real processes.

**How it showed.** A Python asyncio server fires a call and forgets it, and answers after `asyncio.sleep`. The map said that it waits for the callee.
We repeated it with sleeps of 1.1 and 1.3 ms and a callee that takes about 0.2 ms: false after 64 and 80 s. Three other mixes of timers and latencies, on a busy machine, gave none, nor did Node.js. With a callee that takes 30 ms there was none.

**Cause.** The test assumed that a reply can only delay an answer that doesn't wait for it. It can also hasten one. An event loop rounds its timeout up to whole milliseconds, so it oversleeps. A reply wakes it,
and it then runs the timer at once or sleeps again for a new rounded time. With the reply held, the answer left up to a millisecond later, past the end of the hold, and so was missing.

**Fix.** `HoldWindow` gives a mark 1.25 ms more than a sham, so an answer that was only hastened is counted in both. A sham counts at most 1 ms, because Python rounds some timeouts twice, and may then be 2 ms late.
Races use the same window. A mark also counts an answer that a later request on its connection has overtaken, which was another way to go missing. These tests ask for long holds from the start.

**Tests.** `Analyzing.AnAnswerWhoseTimerTheReplyWakesIsNoWait`, `AnAnswerThatALaterRequestOvertakesIsNotMissing` and `HostRacesTest.ANeighboursReplyThatWakesATimerProvesNothing`.

**Weighed.** Using only holds of 2.25 ms or more is simpler, but kernels with a fast tick bear at most 1.75 ms, and would prove no wait. Taking the learned background out of a mark's count would help busy services, but then a wrong law could pass a test.

**Cost.** On `generate --services 120 --hosts 45 --rate 30000 --seed 5101`, `waits` at 15 minutes fell from 21.7 to 16.6%. Calls were unchanged.

**Still open.** A loop that oversleeps by more than a hold, unless a reply wakes it, has the records of one that waits with a timeout. No hold that is allowed tells them apart.
A second tester (a model) showed it on real processes with `select(10 ms); run what is due`. In under 35 s the map had a false `waits`, and a false `calls` of a service whose request woke its neighbour's job. 0.3.0 has both too.

[Ending a race at the answer](blocked-worker-gets-neighbours-call.md) ends that `calls` where the loop answers first, as the tester's does. It stays where the loop runs its jobs first (`KnownIssue.ANeighboursJobThatARequestWakesIsNotTakenForItsCall`).
The `waits` stays (`KnownIssue.AnAnswerOfALoopThatPollsEvery10MsIsNoWait`).

**Next idea,** untried. Such a loop is woken by any input, so its outputs also follow unrelated ones closely. Bet only if ordinary traffic shows that other requests' arrivals don't release the output. That needs overlapping requests, so quiet services would lose their waits or keep the doubt.
