# `no-wait` while requests wait for another worker's call

State: fixed

**Found by** a tester (a model), twice on forked workers. The manual had a smaller form of it as a known issue: up to 3% of the requests could wait.

**How it showed.** One endpoint left a call to a thread, which held a file's lock. Another endpoint, in another process, waited for that lock. Half of all requests waited, and the pair was `no-wait`.

**Cause.** Only the next request on the same connection was looked at, and the tolerances were shares of the calls.

**Fix.** [Every sampled request's time is accounted for](../what-no-wait-must-know.md), the tolerances are shares of the requests, and `why` prints the bound that is left. An awaited call is remembered for hours, where it was forgotten after 2,000 others.

**Tests.** The suite `Forgetful`. `Chains.AnyNextRequestCountsWhereEachHasAConnectionOfItsOwn` expected the verdict 15 s after half of the requests had waited, so it now forgets the mapper's counts between its halves.
