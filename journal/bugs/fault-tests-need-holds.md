# Both short fault tests failed in CI, probably with no breach

State: fixed

**How it showed.** `EveryPromiseHoldsInAShortSeededRun` and `EveryPromiseHoldsWhereCallersHoldForAHostWithNoAgent` failed in one CI run, and its log was cut before their output. So the cause below is an inference. Nothing else that we tried fails them, short of a gross overload.

**Runs.** Each had five cores. The stalls were made as in `tests/stack/stalls.py`, but in the last four rows they strike several CPUs at the same moments, as a hypervisor that throttles a whole machine does.
The first test needs one proved call, and the second one hold at a caller.

| Machine | Runs | Proved calls | Holds at callers | Breaches but long holds in stalls |
| --- | --- | --- | --- | --- |
| 3 to 5% stolen | 4 | 11, 10, 11 | 28 | none |
| Each CPU stalls by itself, 5% of the time | 1 | 4 | | none |
| The same, 12%, with both tests at once | 2 | 13 | 51 | none |
| 6% stolen, with both tests at once | 2 | 13 | 29 | none |
| 9% stalled, 80% of the CPUs at a time, both at once | 2 | 7 | 13 | none |
| 11% stalled, 60% at a time, both at once | 2 | 15 | 65 | none |
| 15% stalled, 70% at a time, both at once | 2 | 9 | 26 | none |
| 16% stalled, all at a time, for about 20 ms each | 1 | **0**, with one held request | | none |

**Cause.** In the last row, all three busy hosts said within seconds that their timers ran too late to keep a hold under 5 ms. They were right, since one hold in 50 would have met a stall. An overrun also rests its host for 30 s, and the run has only about 27 s in which it can hold.
So the tests demanded holds where the promises forbid them. They had run while three compile jobs kept the machine's other 26 cores busy, and our own machine loses the most time when all its cores are busy.

**Wrong guesses.** We suspected etcd's watches, the collectors' commits and the governor's pacing. But a run takes about 2.2 cores, where 0.5.0's takes 2.4, and the two held and proved alike: 150 requests and 11 calls, against 180 and 10.
Stalls of single CPUs hardly matter, since another CPU ends the hold. Three runs at once on five cores, with a quarter of those stalled, did break `recovery`. The mesh's services run at real-time priority, so they probably starved the clusters.

**Fix.** No assertion, limit, seed or workload changed, and each test still makes one run.

- The tests come last in `scripts/test`, when most of CI's other stages have ended.
- Each first waits for 5 s in which stalls take under 3% of the CPUs' time. After five minutes it runs anyway.
- A verdict ends with one breach of each kind, and counts the hosts that stalls stopped. A test that lacks holds gives that count.

**Cost.** These tests now meet fewer stalls. They still failed on a machine that was throttled for longer, until they were [judged by the time to hold](tests-demanded-forbidden-holds.md). The wait is now one minute.
