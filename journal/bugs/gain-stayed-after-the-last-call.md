# A gain stayed after the last calls had ended

State: fixed

**Found by** an independent tester of the map's claims (a model).

**How it showed.** A cache took over all of a service's queries. Three minutes later its gain was still 1.

**Cause.** A service without requests has no trials, and a span without trials was skipped, with its count of calls.

**Fix.** Calls are counted in every span. Once they have ended, spans without trials count in full, since there is nothing to hold. An edge whose chain has fallen silent is stale after as long as its proof took.

**What failed.** Counting every span that has no calls would lower the gain of a rare call whenever its callee rests. The first fix passed its test and failed on real processes: the calls ended in the middle of a stretch, whose count then looked too noisy to differ from 0.

**Cost.** None.

**Test.** `Following.TheGainFallsWhenTheLastCallsEndAndRisesWhenTheyReturn` and `TheGainFallsWhereverInAStretchTheCallsEnd`.
