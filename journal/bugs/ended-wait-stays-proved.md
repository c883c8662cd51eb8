# A wait that has ended stays proved for good

State: fixed

**Found by** a tester (a model), three times on a Go server.

**How it showed.** After `web depends db` was removed as `unawaited`, the call kept its `waits`. So `why` said "Proved", and the blast radius said `measured`.

**Cause.** A direct proof makes two claims, and the removal ended only one. Nothing else could end a `waits` while its calls went on.

**Fix.** A `waits` leaves as `unawaited` with its `depends`, or once its calls meet [the rules of `no-wait`](../what-no-wait-must-know.md). It stays if holds have proved it in the last hour.

**Tests.** `EndedWait.LeavesTheMapOnceItsCallsAreIgnoredAndItsProofIsOld`. `Depends.FollowsAChangingGainAndGoesByARecordedTest` demanded just one removal, and now demands both.

**A changed judge.** `EngineTest.RemovesACallOnlyAfterADayOfSilence` then failed: its `front` moves a call behind its answer, and the simulator's truth still calls that a wait, since the step has `wait`. The manual's `waits` is about answers, so the removal is right. The scoreboard now owes a `waits` only where the call can delay an answer, and the test demands this removal. A second reader (a model) agreed, and added the calls that keep a limited worker.
