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

## Loops that poll

A second tester (a model) showed on real processes that `select(10 ms); run what is due` oversleeps by more than any hold. In under 35 s the map had a false `waits`, and a false `calls` of a service whose request woke its neighbour's job. 0.3.0 has both too.
[Ending a race at the answer](blocked-worker-gets-neighbours-call.md) ends that `calls` where the loop answers first, as the tester's does.

**Fix.** Ordinary traffic has two signs of such a loop (`core/polling.h`). Either stops a test's bets from the next span on, so the bound is untouched. Both read every message, and marks are one in fifty, so they show before a proof does.
- The effect comes without its cause: an answer leaves ahead of the reply, just after another request.
- The input adds no output, but takes it from the time that follows. `adds_outputs` had looked for a dip only before the peak. Of 45 mixes of period and rates, 16 passed 12 nats without this sign, and none passed 3 with it.

**Tests.** `Analyzing.AnAnswerOfAPollingLoopThatOtherRequestsWakeTooIsNoWait`, `HostRacesTest.AnAnswerOfAPollingLoopThatOtherRequestsWakeTooProvesNothing` and `AJobOfAPollingLoopIsNotTakenForTheCallOfARequestThatWakesIt`.

On real processes, four clients of a loop that polls every 50 ms got the false `waits` in 63 s before the fix, and not in 120 s after it.

**Wrong guesses.** The first sign cost true waits where requests come in twos and threes, until it left out requests that follow a reply. The second took due calls with `requests` from 26.1 to 23.4% while it compared only with the time before the input.

**Cost.** None was measurable on seed 5101: `waits` went from 13.6 to 14.0% with `owners`, and from 8.1 to 8.5% with `requests`.

**Still open, and no test can close it without losing true claims.**
- Take one client that sends one request at a time, a timer that is due before the reply, and a period longer than the call and a hold together. The answer then leaves just after the reply under every schedule of holds, as a waiting one does.
  The records are the same, so any test proves both or neither. The tester's scene is this one, and still fails (`KnownIssue.AnAnswerOfALoopThatPollsEvery10MsIsNoWait`). A timer that is due only just ahead of the reply is nearly the same.
- A neighbour's job that is in step with the requests, and runs before the answer, has the records of a true call beside a neighbour's unanswered request (`KnownIssue.ANeighboursJobThatARequestWakesIsNotTakenForItsCall`).

**Tried.** Proving neither: no bet until some other requests have come during calls and released nothing. With 8 of them, `waits` on seed 5101 fell from 13.6 to 11.3%. With 4, five scenes of the engine's tests fell below their floors.
A service whose clients are periodic, or take turns, would never get a wait, so it was left out. A lag that is bounded by the period tells nothing either, since every hold is shorter than the period.
