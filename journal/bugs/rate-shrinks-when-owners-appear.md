# A call's rate shrank when its owner became known
State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After agents went from the `connections` sensor to `owners`, 0.85 calls a request became 0.065, and recovered only with the 15-minute average.

**Cause.** The first call with a known owner replaced the test's estimate. It was averaged over the whole window, in most of which the same calls had no owner.

**Fix.** The rate is the estimate, kept between the calls that are surely the caller's and those plus the ones that may be. In the tester's scene it stays at the test's own estimate, 0.66 to 0.79 in three runs, until the counted calls pass that.

**Test.** `Rates.CallsFromBeforeOwnersWereKnownStillCount`. It costs nothing.
