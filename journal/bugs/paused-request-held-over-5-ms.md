# A request with many pauses is held for over 5 ms in all

State: open

**What is open.** A request whose messages span more than `longest_request` counts as several, so over 2% are held, and one of many seconds can be held for over 5 ms in all. Expected to fail: `KnownIssue.RequestsLongerThanTheSettingAreHeldTooOften` and `KnownIssue.ARequestOfManySecondsIsHeldAgainAndAgain`. The notes below are from when this counted as a stated limit.

A connection now rests for ten longest requests after a hold: see [one assumption](../one-assumption.md). The request below lasts 5 s, so its service needs `longest_request: 5s`. Tests: `Connection.RequestsOfAnyShapeKeepBothLimitsIfNoneIsLongerThanTheSetting`, `LongRequestTest.ARequestOfManyExchangesIsHeldOnce`.

**Found by** an independent tester of the history (a model), while reviewing a change to an outside checker that had excused such holds.

**How it shows.** With no fault, requests of 200 exchanges, 25 ms apart, were held more than once. 7 of 119 lost over 5 ms, and the worst 9.4 ms. `status` counted none. With 60 exchanges it was 1 of 135, and then 0 of 140.

**Cause.** [Each exchange after a pause of 20 ms counts as a request](exchanges-that-are-not-requests.md), and has the same packets as one on a pooled connection. That entry has the bounds that were tried.
One hold for each connection would end it, but would leave pooled services with almost no trials. We did not try that.

**Test.** `KnownIssue.ARequestWithPausesOrOverEightTurnsCountsAsSeveral` shows the cause.
