# One host's short longest request replaced another's default

State: fixed

**Found by** an independent tester of the agent and of joining (a model), on real processes.

**How it showed.** With 2 ms set on staging, 4.3% of production's requests were delayed.

**Cause.** The longest of the settings was taken, and the default of 100 ms is stored as 0.

**Fix.** `LongerRequest` compares what they mean. An annotation on a single pod had the same fault.

**Cost.** None.

**Test.** `Adopting.OneHostsShortLongestRequestDoesNotReplaceAnothersDefault` and `EstateTest.OnePodsShortLongestRequestDoesNotReplaceAnothersDefault`.
